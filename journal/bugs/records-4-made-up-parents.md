# records-4: a made-up parent in a checkpoint added rows to a restore, and spoiled others' checkpoints

Status: fixed.

**How it showed.** A member published a circle's checkpoint with false records of the kind `parent`. A newcomer's ordinary restore, whose conflicts had all their parents, then inserted a made-up store row under her name.
With a record at the ordinal of a true large parent, its loader's own checkpoints failed as `BadCheckpoint` on every other device.

**Cause.** The fix of [admitted-f](admitted-f-set-default-and-large-parents.md) followed the references of each such record that had a wanted key, even where that parent was there or in the conflicts.
And a checkpoint had both the loaded record and the one that it makes, under one key.

**Fix.** A record adds a row only where one is missing, and the references of a row that is there are read from that row (`capture/restore.rs`). A checkpoint has each key once.

**Tests.** The two tests in `crates/circlestore-rows/tests/fold/undeleting.rs` whose names begin with `a_made_up_parent` failed without the fix.

**Cost.** None. Where a parent really was too large for the conflicts, a publisher can still give it false values, in a table that any member may write.

**Attacked.** Only by reading, which found nothing.
