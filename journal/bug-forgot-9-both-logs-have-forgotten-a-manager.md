# forgot-9: a snapshot hides a removed manager's add if both logs have forgotten him

Status: partly fixed.

**How it showed.** It was a limit of [forgot-4](bug-forgot-4-a-snapshot-hides-that-a-manager-was-back.md). The backup is older than the rosters remember, and has a manager who was removed later. He adds a stranger and leaves.
The remover stays away until the restored roster has forgotten him too. The stranger read the remover's next write, which breaks P83.

**Cause.** Neither roster still said that he had been a manager.

**Fix.** A former member whom both may have forgotten counts as one (`sync/restart/former_managers.rs`).

**What remains.** The same with a manager's revoked phone. A device keeps the ids that the store has forgotten, but not whose they were, and most are used codes. To count them all would put out newcomers in nearly every store. That was not built.

**Tests.** In `crates/circlestore/tests/attacks/restart_removed_managers.rs`. `she_is_put_out_although_both_logs_have_forgotten_him` failed without the fix. Only its author has tried it.
`so_she_is_if_the_lost_log_had_forgotten_it_too` is expected to fail.

**Cost.** That of forgot-4 now holds for a circle with any forgotten member. A device that is away for longer than the retention across a restart can put out honest newcomers, who must be added again.
