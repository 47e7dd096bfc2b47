# undone-3: a restart withdrew an undo that no other had overtaken

Status: fixed.

**How it showed.** In an attack on [undone-1](undone-1-an-undo-that-another-has-overtaken.md), which caused it. A row was deleted, brought back, and deleted again. The undo of the second delete was still unsent when the store was restarted. It lost as `AlreadyResolved`, and the row stayed away. That breaks P10.

**Cause.** After a rewind every record of a row that had come back counted, even one from before the delete that was being undone.

**Fix.** The outbox notes which delete each write of an undo reverses (`storage/undos.rs`). After a rewind only the records since that delete count, wherever it is in the new log.
All of them still count if the device has no record of the delete, and for the parents that go ahead of a large restore. That restore can be repeated.

**Test.** `an_undo_that_waits_through_a_restart_applies_although_an_earlier_delete_of_its_row_was_undone`, in `attacks/repeated_undos.rs`, failed without the fix.

**Cost.** One small record in the device's database for each queued write of an undo. Nothing that is sent has changed.

**Attacked.** By someone who had not written the fix. Staged: an outbox that holds an undo with no note of its delete, as an earlier build leaves it. The note was erased by hand, and that build was not run.
After a restart such an undo is still withdrawn behind one of an earlier delete. It can be repeated, and then applies (`an_undo_with_no_note_of_its_delete_can_be_repeated_if_a_restart_withdraws_it`).
