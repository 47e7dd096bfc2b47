# No checkpoint loaded once a table had had more than 512 columns

Status: fixed.

**How it showed.** A rebuild replaced 300 columns by 300 others. After a trim, every `join` ended in `BadCheckpoint`.

**Cause.** A column that is left out keeps its number, a checkpoint has a value for each number, and its reader took at most 512.

**Fix.** The reader takes 2,048, so the checkpoints of such a store load. A migration that takes a table beyond 500 columns in its life is refused, since its next rebuild would not be recognised as one.

**Test.** `a_table_cannot_come_to_have_had_too_many_columns_and_one_that_has_still_loads`.

**Cost.** That limit, on the admin's device in every format, and for readers from format 6.

**Attacked.** A circle table was taken to the limit by several rebuilds, and a store table by adding and dropping columns. The migration that would pass it was refused, and the checkpoints loaded.
A store table that had had exactly 500 columns was not refused a rebuild. It became another table with the same rows, and late writes to it lost as `SchemaChanged`.
