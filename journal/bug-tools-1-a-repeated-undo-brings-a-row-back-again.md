# tools-1: a repeated undo brought back a row that had since been moved or deleted

Status: partly fixed.

**How it showed.** One member undid a delete. A row that came back was then moved to a circle. Another member made the same call for her circle's share, as the guide asks, and the row was in both audiences.
A row that had been deleted on purpose came back in the same way, without its later edits. So did a reference that had been nulled. That breaks P10, "only those that are still missing", and P33. The guide had come to warn of it.

**Cause.** An undo could not tell a row that had never come back from one that had gone again.

**Fix.** Each reader notes what an undo inserts and relinks, beside the deleted rows, and checkpoints carry that (`state/returns.rs`). A later undo passes over a row that has come back with the same values, and counts it as `left`.
The key alone is not compared, since the row that came back may be another with the same key. No verdict reads these records.

**What is left.** An undo that is made on a device which has yet to read the first one from the log. Its insert finds the key free, and applies. That includes two undos on one device while the first is undecided.
Stopping that needs a rule of the fold, and so state that says which deletes have been undone. It has not been tried.
A second reader found no present state that could serve: a deleted row leaves no version, and the reference history has only what circles may reference. So it would be new state in every digest and checkpoint.
By reading, a device is in the same place if a restart has restated the first undo's rows, or if it has passed over that undo in a circle's checkpoint and the table is under a write rule.

**Tests.** `a_repeated_undo_leaves_alone_what_has_been_moved_deleted_or_nulled_since_the_first`, in `rows/tests/fold/undeleting.rs`, failed without the fix. The next shows that a reused key hides no row. The one after that is expected to fail.

**Cost.** Devices and checkpoints hold an undone row a second time, for the retention. `circlestore_deletions` has two more kinds of record, from which an older reader inserts nothing. An app that lists deletes must leave those out, as the simulation and the promise check now do when they read that view. Planning an undo looks through the audience's later records.

**Attacked.** By someone who had not written the fix. It broke in four ways, all since fixed: [again-1](bug-again-1-undecided-writes-of-an-earlier-build.md), and three in [again-2](bug-again-2-the-records-of-an-undo-were-not-exact.md).
Staged, and held: three rounds of a delete, an undo that loses and one that applies; and an undo that its author confirms in place.
Only read: a purge, a rewind and a dropped column take these records with the others, and no digest or verdict reads them. They hold only what the undo's own write holds, for the same audience and retention.
No SDK or example reads the view. A member who publishes a circle's checkpoint can make up such a record. Its loaders' undo then counts that row as `left`, and they still list its content.
