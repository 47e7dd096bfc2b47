# K54: after a restore, one keeper's checkpoint with no vouch kept waiting circles closed

Status: fixed.

**Found by** [a review of format 7's checkers](../review-of-format-7s-checkers.md).

**How it showed.** Her manifest said that the store's reference history started later than it did. No circle with an older write could then resume from the log.

**Cause.** The relay read that start from the latest full checkpoint, although no reader would load one that lacks its vouch.

**Fix.** It reads only those that a reader may load, by the test that it already used for circles' checkpoints. A lone keeper's needs no vouch, which is [K47](K47-a-lone-keepers-false-rows.md).

**Test.** `a_keepers_checkpoint_that_has_no_vouch_keeps_no_circle_closed`, in the relay's `resuming.rs`.

**Cost.** None.
