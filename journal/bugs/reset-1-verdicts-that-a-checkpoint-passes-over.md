# reset-1: after a reset, an outbox kept verdicts that no longer stood

Status: fixed.

**How it showed.** The simulation began to check which verdict stands at the end, and three staged scenes failed. A reset had voided a device's write, and its outbox still said `applied`.
A write that had lost to a voided one likewise stayed `lost`, although it had now applied.

**Cause.** Only a replay decided a device's finished writes again. If it loaded a checkpoint from after the reset, nothing did.

**Fix.** At a reset the device notes which of its writes had lost since the first voided epoch. When the audience has loaded, it compares that with the records of losses, and corrects its outbox (`sync/receive/reopened.rs`).

**Tests.** In `crates/circlestore-sim/src/regressions/withheld_keys.rs`, `a_reset_undoes_writes_that_came_by_a_checkpoint_and_blames_no_publisher` shows the first direction, and
`a_write_that_had_lost_to_a_voided_one_ends_applied_although_a_checkpoint_passes_over_it` the second. Both failed without the fix.

**Cost.** One more record in a folder, after a reset.

**After the loss window.** A device that stayed away until the audience had pruned those records of losses kept its earlier verdicts. A finished item had no position, so it could not tell which of its writes the reset had reached.
It now keeps each finished write's position and audiences (`storage/places.rs`). A write that the reset has reached, and that neither a replay nor a record decides again, goes back to `saved` with `NoVerdict`.
`a_verdict_that_a_reset_has_turned_round_does_not_outlast_the_records_of_losses` used to fail. It now has both directions, and writes that must keep their verdicts.

That costs about 20 bytes for each finished write, and one more page in the commit of its verdict. The records are new in format 6. A write has no place if it finished before the update, or before its device left its log for a restored one.

**Attacked.** A staged scene confirmed the gap after the loss window. Reading found two more wrong verdicts, which are corrected but were not staged. A write to several audiences was called `applied` when one of them no longer had its loss, although another did.
And a write that had applied was called `unknown` if a copy's withdrawn entry for it lay after the reset's first epoch.
The records of places were only read, for a replay that decides a write again, a dismissed write and a folder that has none. Nothing was found.
