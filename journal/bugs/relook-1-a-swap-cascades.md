# relook-1: Passing a unique value deleted rows of a user's own table

Status: fixed.

**Found by** independent testing of the fixes.

**How it showed.** A table that referenced the copy `ON DELETE CASCADE` lost its rows.

**Cause.** The fix of [bindings-9](bindings-9-a-unique-index-stops-the-copy.md) deletes changed rows and puts them back. Reusing a table or a column after a rebuild could cascade too.

**Fix.** None of these is done to what a foreign key points at. The copy stops by name, as it did before.

**Test.** `a_replaced_column_keeps_its_unique_index_and_no_swap_cascades`, in `tests/cluster/feeds/shared_database.rs`.

**Cost.** With both a unique index and a foreign key, a value that passes between rows still stops the copy.
