# An admin who was stood down could be left with a device that never synced again

Status: fixed.

simulation-2 is the same bug.

**How it showed.** An admin changed a circle that she was not in, lost her link before she read that entry, and was stood down. The item stayed `saved`, and every later sync failed as `RelayRolledBack`.

**Cause.** Only reading its entry ends a roster change, and a relay chose the rosters to send by the user's rights at the head of the log.

**Fix.** Since 394e5ea9 a relay sends a former admin every circle's changes up to her standing down (`Rosters::visible_rosters`). That did not help a device that was already stuck, or one whose relay
is of version 5. So at each greeting a device now also ends a saved change that it has not read, to a circle whose roster it is no longer sent (`finish_unseen_changes`). It ends as `saved` with `NoVerdict`, since only the relay's word says that it applied.

**Tests.** `an_outside_admins_removal_ends_as_applied_although_she_is_stood_down_before_she_reads_it`, in the simulation's `regressions/rights.rs`, shows the first part, and fails with it undone.
`a_former_admin_who_was_never_sent_her_own_change_goes_on_syncing`, in `crates/circlestore/tests/attacks/outbox.rs`, shows the second. It fails with that part undone.

**Cost.** If a dishonest relay drops such a change, its author sees `NoVerdict` and not `RelayRolledBack`.

**Attacked.** Its case was run again, and its second test with the fix undone. Nothing new was found.
