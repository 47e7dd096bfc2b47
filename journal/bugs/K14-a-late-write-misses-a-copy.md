# K14: a late write misses a migration's copy of its table

Status: partly fixed.

**Found by.** A review of what the journal and the docs admit.

**How it showed.** A delete applied, and its row lived on in an archive.

**Cause.** A copy is not run again.

**Fix.** An update or a delete loses as `SchemaChanged` if its row has been moved to another table. Where the original stays, the write still reaches only that, as one made just after the migration does. No statement says whether a copy is a backup or a second home. Losing would cost every offline write at each backup, and repeating the copy would alter the backup.

**Test.** `attacks/lost_predecessors.rs`, `a_late_change_is_kept_if_a_migration_has_overwritten_replaced_or_archived_its_row`. The rest is an expected failure in `attacks/unfixed_rows.rs`.

**Cost.** None measured.
