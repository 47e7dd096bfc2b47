# tools-1: a repeated undo brought back a row that had since been moved or deleted

Status: fixed in format 7. Deleted rows are state, and an undo names and uses up its records ([undoing](../undoing.md)). Only a delete from before the raise can still be undone twice, by undos that cross. The rest of this page is from before that.

**How it showed.** One member undid a delete. A row that came back was then moved to a circle. Another member made the same call for her circle's share, as the guide asks, and the row was in both audiences.
A row that had been deleted on purpose came back in the same way, without its later edits. So did a reference that had been nulled. That breaks P10, "only those that are still missing", and P33. The guide had come to warn of it.

**Cause.** An undo could not tell a row that had never come back from one that had gone again.

**Fix.** Each reader notes what an undo inserts and relinks, beside the deleted rows, and checkpoints carry that (`state/returns.rs`). A later undo passes over a row that has come back with the same values, and counts it as `left`.
The key alone is not compared, since the row that came back may be another with the same key. No verdict reads these records.

That left an undo which is made on a device that has yet to read the first one from the log. Its insert found the key free, and applied. [undone-1](undone-1-an-undo-that-another-has-overtaken.md) fixes that.

**What is left.** In each of these cases the device has no true record of the first undo, or reads it too late.

- A circle's checkpoint can falsely say that a row has come back. An undo then leaves the row out, and an unsent one is withdrawn. No loader can check such a record, since it is in no digest.
- An undo stays unsent for longer than the retention, and its device then passes over the first one in a checkpoint that no longer records it. Withdrawing every such undo would destroy the last copy of its rows where there was no first one, so that was not done.
- In format 5, two undos in the store cross on their way to the relay, and the row is also moved or deleted in that time.
- A restart has restated rows, and not given back the first undo's write. Its row had been edited, moved or deleted before the relay was lost, so no restated row shows that it had been back.
- An undo was lost with a relay, and is given back behind a newer one in one of the ways that [undone-7](undone-7-a-lost-undo-was-given-back-behind-a-newer-one.md) lists.
- A migration between the two has filled a column from one that it drops. The record has lost that value. Comparing the rest withdrew the undo of another row, and was taken out ([undone-9](undone-9-an-undo-was-withdrawn-for-another-row.md)).

[undone-6](undone-6-restated-rows-hid-the-first-undo.md) and undone-7 have fixed the plain forms of the two cases with a restart.
Naming its delete in each undo would not replace those fixes. Restated rows have no undo, and one delete is undone in shares, so rows would still have to be compared. That was reasoned, and not built.

**Tests.** `a_repeated_undo_leaves_alone_what_has_been_moved_deleted_or_nulled_since_the_first`, in `rows/tests/fold/undeleting.rs`, failed without the fix. The next shows that a reused key hides no row.
These are expected to fail: `an_undo_brings_back_a_row_that_a_circles_checkpoint_falsely_says_has_been_back` and `an_unsent_undo_is_overtaken_by_one_that_a_checkpoint_no_longer_records` in that file, and the six in `attacks/repeated_undos.rs` that are marked as known issues of tools-1.

**Cost.** Devices and checkpoints hold an undone row a second time, for the retention. `circlestore_deletions` has two more kinds of record, from which an older reader inserts nothing. An app that lists deletes must leave those out, as the simulation and the promise check now do when they read that view. Planning an undo looks through the audience's later records.

**Attacked.** By someone who had not written the fix. It broke in four ways, all since fixed: [again-1](again-1-undecided-writes-of-an-earlier-build.md), and three in [again-2](again-2-the-records-of-an-undo-were-not-exact.md).
Staged, and held: three rounds of a delete, an undo that loses and one that applies; and an undo that its author confirms in place.
Only read: a purge, a rewind and a dropped column take these records with the others, and no digest or verdict reads them. They hold only what the undo's own write holds, for the same audience and retention.
No SDK or example reads the view. A member who publishes a circle's checkpoint can make up such a record. Its loaders' undo then counts that row as `left`, and they still list its content.
