# undone-5: two undos were compared by values that one of them lacked

Status: fixed.

**How it showed.** In attacks on [undone-4](bug-undone-4-a-migration-hid-the-first-undo.md). An undo waited on an offline device while another member undid the same delete and deleted the row again. The row came back twice in two cases. That breaks P10.

- A migration had filled a column from one that it drops.
- The waiting undo had left out a small value of a large row, and the other carried the row whole.

**Causes.** The record of the first undo had lost the dropped value, could not be converted, and was passed over. And an empty value matched only one of 1,000 bytes or more, though values that no constraint reads are left out first, whatever their size.

**Fix.** A record that cannot be converted is compared by the values that no migration has converted (`state/returns.rs`). An unsent insert is also compared as the record of its delete has the row (`is_overtaken`).

**Tests.** `an_undo_loses_to_another_whose_record_a_migration_cannot_convert` and `an_undo_that_has_left_out_a_small_value_loses_to_one_that_has_carried_the_row_whole`, in `attacks/repeated_undos.rs`, failed without the fix.
`an_undo_applies_behind_one_of_another_row_whose_record_cannot_be_converted` shows that the key alone does not decide.

**Cost.** An undo is also withdrawn behind one of another row with its key, if the two differ only in the values that such a migration converts or drops. It cannot be repeated, since the record of its delete has lost the same value.
Each write of an undo reads its delete's records again, if any row has come back to the audience since it was made.

**Limits.** By reading, the bound of 1,000 bytes still decides where the device has no usable record of the delete. A record whose key the migration converts is still passed over.
