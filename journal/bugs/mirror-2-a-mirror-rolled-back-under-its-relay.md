# A relay does not notice that its mirror was rolled back, and two relays then serve

Status: fixed for the running relay, which looks for its last stored batches beside each put and while idle, and exits with `MirrorMismatch`. A put that overlaps the rollback may still get a receipt, and is in that relay's folder. A relay on an empty folder has nothing to compare the mirror with, which is [a limit](../../docs/operating/mirror.md#when-something-goes-wrong).

**How it showed.** The mirror's storage goes back to a snapshot, or fails over to a replica that was behind, while the relay runs.

1. Save a write, copy the mirror's folder, and save two more.
2. Put the copy in the mirror's place. `/readyz` still passes, nothing is logged, and further writes are `saved`.
3. Kill the relay, and start one on an empty folder: `MirrorDamaged: batch 9 is missing`. The writes that were saved *after* the rollback cannot be had either.

Or, in place of step 3, start a second relay on an empty folder and another port, before the first has written again. **Both serve.** Each saved two more writes that the other never had, and neither exited with `MirrorTaken`.

A restart of the first relay on its own folder mends the first case. A relay that was stopped during the rollback refuses to start, as it should.

**Cause.** A running relay checks only that its next name is free and that the floor is under it. Both hold in an older mirror. The second relay's claim takes a name that the first has passed, so it fences nothing.

**Proposed fix.** Beside each put, and in `is_still_last`, also check that the last confirmed batch is still there, or that the floor has reached it. Treat a floor below the relay's own height likewise.
If the check fails, give no receipt, let the lease run out, and exit with `MirrorMismatch`. Do not mend it with a new copy while running, since another relay may have claimed the old end. It costs one more request for each put.
