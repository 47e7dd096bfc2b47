# again-3: a migration copied an FTS table's rows without its own write to them

Status: fixed.

**How it showed.** A migration deleted an entry from an FTS table that nothing feeds, copied `INDEX__rows` to a new index, and dropped the old one. It applied, although its delete had done nothing.

**Cause.** [A write does nothing](tools-2-a-migration-cannot-fill-an-fts-table.md) if a later trigger or drop names the index. That is refused if nothing feeds the index in the end, but a dropped one was not looked at.

**Fix.** Such a write is refused if a later statement names `INDEX__rows` (`is_read_after` in `schema/parse/reader.rs`). The message says to write to that table instead.

**Test.** `a_migration_does_not_copy_an_indexs_rows_as_they_were_before_its_own_write`, in `rows/tests/fold/full_text.rs`, failed without the fix.

**Cost.** One more rule for migrations that are revised three times. Older ones replay as they did.

**Attacked.** Staged in the next test: other spellings of `INDEX__rows`, a write behind `WITH`, a view, a trigger, and a rename of the index. None copied a deleted entry.
A migration that first renames `INDEX__rows` itself, then writes to the index and drops it, leaves the renamed table as it was. That table is no longer the index's, so it was left so.
