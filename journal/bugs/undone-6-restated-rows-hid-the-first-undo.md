# undone-6: restated rows hid the first undo from the second

Status: fixed by [resuming](../resume.md). Nothing is given back, restated, corrected or handed over any more. The rest of this page is about restarts, which are deleted.

**How it showed.** An undo was lost with a relay, and the restart restated its row. The row was then deleted, and a second undo of the first delete brought it back. That breaks P10. It is a case of [tools-1](tools-1-a-repeated-undo-brings-a-row-back-again.md).

**Cause.** Restated rows were not noted as having come back.

**Fix.** A restated row or reference is noted if an earlier record of a delete has the same content (`reversing_a_delete` in `state/returns.rs`). Others are not, so no new content is kept or shown to later members. No verdict or digest reads these records.

**Test.** `an_undo_loses_to_one_whose_rows_a_restart_has_restated`, in `attacks/repeated_undos.rs`, failed without the fix. It stages the store only.

**Cost.** Each part that restates inserts or references reads its audience's records of deletes once. A row that was typed in again with the same values, and then restated, counts as having come back.

**What is left.** The row was edited, moved or deleted before the relay was lost, or a migration since its delete has changed its text. No restated row then equals the deleted one. A restart would have to carry the records themselves, which was not built.
`an_undo_loses_to_one_whose_row_was_deleted_again_before_a_restart_restated_the_rest` is expected to fail.

**Attacked.** By someone who had not written the fix, and it held. Staged: a circle whose manager restates the row. The waiting undo loses, and an undo of the newer delete still brings the row back (`an_undo_loses_to_one_whose_rows_a_circles_manager_has_restated`).
Only read: a row that wrongly counts as having come back equals the deleted one. So its content is in its table, or in the record of whatever has deleted it since.
