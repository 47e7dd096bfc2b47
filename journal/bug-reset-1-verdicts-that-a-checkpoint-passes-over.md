# reset-1: after a reset, an outbox kept verdicts that no longer stood

Status: partly fixed.

**How it showed.** The simulation began to check which verdict stands at the end, and three staged scenes failed. A reset had voided a device's write, and its outbox still said `applied`.
A write that had lost to a voided one likewise stayed `lost`, although it had now applied.

**Cause.** Only a replay decided a device's finished writes again. If it loaded a checkpoint from after the reset, nothing did.

**Fix.** At a reset the device notes which of its writes had lost since the first voided epoch. When the audience has loaded, it compares that with the records of losses, and corrects its outbox (`sync/receive/reopened.rs`).

**Tests.** In `crates/circlestore-sim/src/regressions/withheld_keys.rs`, `a_reset_undoes_writes_that_came_by_a_checkpoint_and_blames_no_publisher` shows the first direction, and
`a_write_that_had_lost_to_a_voided_one_ends_applied_although_a_checkpoint_passes_over_it` the second. Both failed without the fix.

**Cost.** One more record in a folder, after a reset.

**What is left.** A device that stays away until the audience has pruned those records of losses keeps its earlier verdicts. Its voided rows are listed all the same.
It should say `NoVerdict`. But a finished item has no position, so the device cannot tell which of its applied writes the reset has reached.
`a_verdict_that_a_reset_has_turned_round_does_not_outlast_the_records_of_losses`, beside the other tests, is expected to fail.

**Attacked.** A staged scene confirmed the gap above. Reading found two more wrong verdicts, which are corrected but were not staged. A write to several audiences was called `applied` when one of them no longer had its loss, although another did.
And a write that had applied was called `unknown` if a copy's withdrawn entry for it lay after the reset's first epoch.
