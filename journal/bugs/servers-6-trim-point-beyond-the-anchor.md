# A trim point stood on a checkpoint that could still be lost

Status: fixed.

**How it showed.** On a quiet embedded relay, a circle's trim point moved while the store's stayed. The relay then lost `log.sqlite-wal`, and the loss was accepted by deleting `witness`.
The circle's latest manifest had gone with that file, and the chunks of its earlier one had been deleted. A new device never finished joining.

**Cause.** [cluster-10](cluster-10-snapshot-from-the-lost-part.md) makes sure that the log reaches its anchor. The anchor moved only when the store's own trim point passed it.

**Fix.** It moves whenever a manifest or a vouch beyond it has become old enough for a trim point to stand on.

**Test.** `the_anchor_moves_past_each_checkpoint_that_a_trim_point_comes_to_stand_on`, in the relay's `copies.rs`. It failed before.

**Cost.** A store in which only circles are busy now also writes an anchor about once in each retention.

**Attacked.** Only the change was read. Nothing was found.
