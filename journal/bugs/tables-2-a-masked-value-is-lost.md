# tables-2: two late writes apply, and one's value is nowhere

Status: fixed.

**Found by.** Independent testing of rows and tables.

**How it showed.** One corrected a landline and the other cleared the mobile, across `phone = coalesce(mobile, landline)`. The old landline came out.

**Cause.** The first made no difference to the converted row, so the second converted from a stale input and passed.

**Fix.** `refuse_masked_inputs`: a combined input that is dropped or overwritten must make a difference, or the write loses unconverted.

**Test.** `attacks/late_values.rs`, `a_late_write_does_what_it_would_have_done_in_sqlite_before_the_migration_or_is_kept`.

**Cost.** Such a write loses even if nobody else writes. It keeps its content. The story `converting` allows that loss where plain SQLite shows the mask.
