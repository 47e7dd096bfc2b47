# verdicts-5: an insert is merged into the row whose key a lost write was to free

Status: fixed.

**Found by.** Independent testing of verdicts.

**How it showed.** Omar overwrote Rosa in a table that merges inserts.

**Cause.** An insert depended on no earlier write.

**Fix.** In such a table it depends on the undecided write that has deleted or updated its key. A key that only a cascade frees is not covered.

**Test.** `attacks/reused_keys.rs`, `an_insert_is_not_merged_into_a_row_whose_key_a_lost_write_was_to_free`.

**Cost.** None measured.
