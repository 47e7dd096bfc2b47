# undone-5: two undos were compared by values that one of them lacked

Status: partly fixed.

**How it showed.** In attacks on [undone-4](undone-4-a-migration-hid-the-first-undo.md). An undo waited on an offline device while another member undid the same delete and deleted the row again. The row came back twice in two cases. That breaks P10.

- A migration had filled a column from one that it drops.
- The waiting undo had left out a small value of a large row, and the other carried the row whole.

**Causes.** The record of the first undo had lost the dropped value, could not be converted, and was passed over. And an empty value matched only one of 1,000 bytes or more, though values that no constraint reads are left out first, whatever their size.

**Fix.** An unsent insert is also compared as the record of its delete has the row (`is_overtaken`). That fixes the second case.
For the first, a record that cannot be converted was compared by the values that no migration had converted. That lost a row, and was taken out ([undone-9](undone-9-an-undo-was-withdrawn-for-another-row.md)).

**Test.** `an_undo_that_has_left_out_a_small_value_loses_to_one_that_has_carried_the_row_whole`, in `attacks/repeated_undos.rs`, failed without the fix.

**Cost.** Each write of an undo reads its delete's records again, if any row has come back to the audience since it was made.

**What is left.** The first case: `an_undo_loses_to_another_whose_record_a_migration_cannot_convert` is expected to fail. By reading, the bound of 1,000 bytes still decides where the device has no usable record of the delete.

**Attacked.** By someone who had not written the fix. It broke once, which is undone-9.
Also staged: a waiting undo that loses as `DuplicateKey` behind such a migration. The dropped value was gone, with or without this fix, which is [undone-11](undone-11-an-undo-that-lost-had-a-values-last-copy.md).
Only read: the comparison with the delete's record adds only rows that the write itself inserts.
