# A reset could spoil the only true checkpoint under a trim point

Status: fixed.

**How it showed.** A manager published an empty checkpoint with a true digest, waited until the log was trimmed for it, and reset the epoch of the honest second one. Nobody could load the audience again.

**Cause.** `TrimPoints::latest_manifest` left out the second user's checkpoint, so the relay admitted the reset.

**Fix.** It counts. If a dishonest relay admits such a reset anyway, devices now [keep their rows](admitted-1-a-reset-erases-a-circle.md).

**Tests.** The two in `attacks/access.rs` that end in `by_resetting_an_epoch_with_no_write`.

**Cost.** A reset spares a few more epochs.

**Attacked.** It held in the store and in a circle for a reset of every epoch but the first, sent before, around and after the trimming. A device that was linked afterwards loaded the rows.
