# ops-6: in a store that had had a roster snapshot, a device could not give back its own join

Status: fixed.

**How it showed.** It was found by random histories on the command line. A device had joined in the lost part, and no other had read that. Its link was given back, but the device stayed at `RelayRolledBack`, with the writes that only it had.
It takes any snapshot of the store's roster before the backup, which every store gets in time.

**Cause.** A change must have seen the latest snapshot. A device that the restored log does not know cannot read it, so it signs that it has seen nothing, and the relay refused that as `Stale`.

**Fix.** In format 6, a device's own enrolment that is given back is exempt. Its first form must still have seen the snapshot, as that of any change that is given back must.

**Test.** `a_device_gives_back_its_own_join_although_the_backup_has_a_roster_snapshot`, in `crates/circlestore/tests/attacks/old_backups.rs`, fails without the fix.

**Attacked.** A revoked device signs a new first form of its join that claims to have seen everything, before and after a snapshot has forgotten it, and a stranger does the same (`restart_lies.rs`). The rosters refuse all three.
Only read: a copy's enrolment could be replayed so, but is not forgotten while its original is live. Every reader takes the format at the entry's position, and the rule only admits more.

**Cost.** Format 6 admits an entry that it refused, so existing logs replay as before. A store in format 5 lacks the fix, since a program of that version would reject the entry.
