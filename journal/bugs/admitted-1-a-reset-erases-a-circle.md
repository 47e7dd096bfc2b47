# A reset erased a circle on every device

Status: fixed.

**How it showed.** A manager who was waiting for a key was advised to reset. That gave up every epoch that her device lacked, and the members who had the rows purged them.

**Cause.** A reset asked for no confirmation, and did not look at the keys again when it was sent. A reader purged its rows before it knew what it would get back. The simulation expected the loss.

**Fix.**

- A device copies an audience's rows and conflicts whenever it takes them out of view to read them again (`storage/held_over.rs`). It does so for every reload of a circle, since the reset may come in the middle of one.
  When the audience is back, it drops the copy, except for what a reset has taken away. That is listed in `circlestore_voided_rows`, and `voided restore` writes it back. Losing access erases it.
- A reset that would give up a key fails with `WouldDestroy` without `--destroy`. It gives up no key that has arrived since it was queued.
- `BadKey` no longer advises a reset.

With `--destroy`, a reset is not refused while an ask is unanswered. A member who withholds a key never answers, and that is what a reset is for.

**Tests.** `attacks/last_copies.rs`: the first five tests. The simulation's `check/last_copies.rs` fails if a device had a row that a reset has left nowhere.
Few seeds reach that check, so `a_member_who_was_given_a_withheld_key_keeps_the_rows_that_its_reset_takes_away` stages it. That fails if no row is marked as voided.

**Cost.** Each reload of a circle, and each reset of the store, writes the audience's rows once more, as JSON, and needs that much room until the load ends. The folder has one more table.

**Attacked.** A withheld key in the middle of a block lost rows, and converted others twice: [secrecy-1](secrecy-1-rows-held-at-a-stale-position.md), now fixed. These held: a keyless manager's reset on the command line, with and without `--destroy`; a saved write that its author had not read back; a rename before a restore. After a drop the rows stay listed until they are dismissed. A staging copy was only read: it carries the table.
