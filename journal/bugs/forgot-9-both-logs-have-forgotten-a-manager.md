# forgot-9: a snapshot hides a removed manager's add if both logs have forgotten him

Status: fixed by [resuming](../resume.md), within limit C. A device that had read the removal is in doubt until a person has seen the newcomers. A scene in `circlestore-sim/src/restoring/scenes.rs` stages it. The rest of this page is about restarts, which are deleted.

**How it showed.** It was a limit of [forgot-4](forgot-4-a-snapshot-hides-that-a-manager-was-back.md). The backup is older than the rosters remember, and has a manager who was removed later. He adds a stranger and leaves.
The remover stays away until the restored roster has forgotten him too. The stranger read the remover's next write, which breaks P83.

**Cause.** Neither roster still said that he had been a manager.

**Fix.** A former member whom both may have forgotten counts as one (`sync/restart/former_managers.rs`).

The same held for a manager's revoked phone. A device keeps the ids that the store has forgotten, but not whose they were. Any of them now counts as such a phone,
if the device's roster had forgotten up to the restart's position or further (`set_aside` in `sync/restart/rewind.rs`).

**What remains.** The phone's newcomer stays in if the restored log had grown past that position before the restart. The phone can bring that about by writing. From reading the code, she also stays if the device had passed over the snapshot that forgot the phone.

To count the forgotten ids always was built, and kept her out in the first of these. But most are used codes, so nearly every store has some. After a restore from a recent backup, a device that had been away put out an honest newcomer. It was taken out.

**Tests.** In `crates/circlestore/tests/attacks/restart_removed_managers.rs`. `she_is_put_out_although_both_logs_have_forgotten_him` and `so_she_is_if_the_lost_log_had_forgotten_it_too` failed without their fixes.
`a_phone_that_was_forgotten_before_the_backup_puts_no_newcomer_out` failed with the attempt. `so_she_is_if_the_restored_log_has_then_grown_before_the_restart` is expected to fail.

**Attacked.** One case was staged against the first fix, and it held. He adds a manager, who adds the stranger, and both leave and are forgotten. The fix for the phone was only read by a second person, who found nothing beyond the limits and the cost that are stated here.

**Cost.** That of forgot-4 now holds for a circle with any forgotten member, and for every circle if the backup is older than the rosters remember. A device that is away for longer than the retention across a restart can put out honest newcomers, who must be added again.
