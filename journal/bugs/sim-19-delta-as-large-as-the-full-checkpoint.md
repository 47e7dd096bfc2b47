# sim-19: after a backlog a keeper published the store twice

Status: fixed.

**How it showed.** Seed 5955 at a48be505. A keeper on a slow link was still uploading when the minute after the last fault ended. Its checkpoints had been cut short for 480 positions, so the last one that stood was a small full one.
It spent 32 s on a delta checkpoint of 388 chunks that spanned all of that, and then began the full checkpoint that was due too.

**Cause.** A full checkpoint that is due took the place of the larger levels of delta checkpoints, but never of the smallest. That one is as large as they are if none has been published since the last full checkpoint.

**Fix.** It takes the place of that one too (`Schedule::due` in `storage/checkpoint_state.rs`).

**Test.** `a_backlog_ends_in_a_full_checkpoint_and_in_no_delta_as_large`, in `crates/circlestore-sim/src/regressions/checkpoints.rs`. It used to expect that delta checkpoint, and now allows none.
The seed holds with the fix, but that can change its run from early on.

**Cost.** A reader that is behind such a backlog loads the full checkpoint, or replays. If the backlog's writes all went to a few rows, the delta checkpoint would have been smaller.

**Attacked.** Someone else staged a backlog of 200 writes that follows a full checkpoint and one small delta checkpoint. The keeper then still publishes twice: a delta checkpoint of 202 chunks, and a full one of 110.
The fix covers only a backlog that begins at the full checkpoint. Both checkpoints are true and both end, so this costs time and breaks no promise. It was left as it is, and no seed of the later sweeps has failed by it.
