# A snapshot from the lost part of a log kept the store stopped

Status: fixed.

**How it showed.** After `restore --from-archive`, or after `witness` was deleted, the store stopped again because its log had once reached further.

**Cause.** Snapshots and anchors were kept of records that could still be lost, and a relay takes one that is ahead of the log for proof of a rollback.

**Fix.** A cluster archives the log up to a snapshot or an anchor before it keeps that. `restore --from-archive` deletes a later snapshot, which version 5 may have left.
An embedded relay copies its write-ahead log into `log.sqlite` before it keeps an anchor, and deletes its snapshots when it finds no `witness`.
A `log.sqlite` that is older than the anchor beside it still needs the whole folder restored.

**Tests.** `the_archive_holds_no_snapshot_or_anchor_of_what_is_lost_with_etcd`, `deleting_the_witness_accepts_the_loss_of_what_a_snapshot_has_seen` and `a_log_that_loses_its_write_ahead_log_still_reaches_its_anchor`. All failed before.

**Cost.** An embedded relay's writes wait for that copy, about once in each retention. If a backup is reading the folder just then, they wait for up to 5 s, and the trimming is left to the next round.

**Attacked.** The other things that a relay derives from a log were checked against the loss of its end. A circle's trim point could stand on the lost part: see [servers-6](servers-6-trim-point-beyond-the-anchor.md).
