# mend-5: a late update of a column that was referenced again lost as `Malformed`

Status: fixed.

**How it showed.** One migration dropped the only reference to a unique column, a device updated that column, and a second migration added the reference again. The write lost as `Malformed`, and not as `SchemaChanged`.

**Cause.** `has_come_to_be_referenced`, in `fold/shape.rs`, asked only when the first reference was made.

**Fix.** A later reference counts too.

**Test.** `a_late_update_of_a_column_that_is_referenced_again_loses_as_schema_changed`, in `crates/circlestore-rows/tests/fold/late_writes.rs`, failed without the fix.

**Cost.** A rule of format 6, for migrations that have [the mark](check-1-lost-migration-called-malformed.md).

**Attacked.** By reading only. The new rule names a loss and applies nothing, and it asks for the mark of the latest reference's migration, which a checkpoint carries. Nothing was found.
