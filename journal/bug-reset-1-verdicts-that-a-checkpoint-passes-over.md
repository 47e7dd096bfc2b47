# reset-1: after a reset, an outbox kept verdicts that no longer stood

Status: fixed.

**How it showed.** The simulation began to check which verdict stands at the end, and three staged scenes failed. A reset had voided a device's write, and its outbox still said `applied`.
A write that had lost to a voided one likewise stayed `lost`, although it had now applied.

**Cause.** Only a replay decided a device's finished writes again. If it loaded a checkpoint from after the reset, nothing did.

**Fix.** At a reset the device notes which of its writes had lost since the first voided epoch. When the audience has loaded, it compares that with the records of losses, and corrects its outbox (`sync/receive/reopened.rs`).

**Tests.** In `crates/circlestore-sim/src/regressions/withheld_keys.rs`, `a_reset_undoes_writes_that_came_by_a_checkpoint_and_blames_no_publisher` shows the first direction, and
`a_write_that_had_lost_to_a_voided_one_ends_applied_although_a_checkpoint_passes_over_it` the second. Both failed without the fix.

**Cost.** One more record in a folder, after a reset. A device that stays away until the audience has pruned those records of losses keeps its earlier verdicts. Its voided rows are listed all the same.
