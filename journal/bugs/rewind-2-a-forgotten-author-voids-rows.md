# rewind-2: a device that had only been behind listed old rows as voided

Status: fixed.

**How it showed.** It was staged in an attack on [ops-1](ops-1-a-device-returns-after-a-restore-and-a-trim.md). While a device was away, one whose write it had read was revoked, and forgotten by a snapshot.
After a restart and a trim it listed each row that had changed meanwhile in `circlestore_voided_rows`, although nothing had been lost.

**Cause.** It took an author whom the roster lacks for one whose enrolment has not come back, and whose writes must be missing.

**Fix.** An audience counts writes by the position of their author's enrolment, also once she is forgotten. As it rewinds, a device notes those positions for the devices that the restored roster may have forgotten, and compares the counts there.

**Test.** `no_row_is_listed_because_the_roster_has_forgotten_an_author`, in `crates/circlestore/tests/attacks/restart_needless_rewinds.rs`, failed without the fix.

**Cost.** One more small record after a rewind. An author who is forgotten only after the rewind, and before the device has caught up, still has rows listed.

**Attacked.** Staged: a row is still listed if its forgotten author's write was really lost (`a_forgotten_authors_row_is_listed_if_it_was_lost`).
Only read: on a copied-back relay another device can enrol at the position of a lost enrolment. Its writes would be counted for the lost ones if it made as many, and were forgotten too.
