# tools-2: a migration could not write to an FTS table that the app fills itself

Status: fixed.

**How it showed.** A migration created an FTS table and filled it from an older table, as apps do when they gain search. It was refused with "this statement does not define a table, an index, a view or a trigger", although migrations may change rows.

**Cause.** The refusal was older than migrations' statements on rows. Only an app's writes were led to `INDEX__rows`, the table that has such an index's text.

**Fix.** A migration's are led there too (`write_own_rows` in `schema/parse/reader.rs`). If a later trigger or drop names the index, the write still does nothing, since apps fill an index before they create the triggers that feed it.
If nothing feeds it in the end, that is refused with a message that says so.

**Tests.** `a_migration_fills_and_changes_an_index_that_nothing_feeds`, in `rows/tests/fold/full_text.rs`, failed without the fix. The two after it show what has not changed.

**Cost.** A rule for migrations that are [revised three times](../../compatibility/protocol/protocol-rows.md). A migration still cannot read an index, and reads `INDEX__rows` instead.

**Not a bug.** One migration cannot both rename and rebuild a circle table that a trigger indexes. The trigger's text changes, so the rule that [a name goes on showing the same of circles](../../docs/guide/migrations.md#a-migration-cannot-reach-into-circles) refuses it by name, and nothing is queued. As two migrations it applies.

**Attacked.** By someone who had not written the fix. A write that did nothing could be missed by a later copy, which is [again-3](again-3-a-copy-misses-a-write-to-an-fts-table.md).
Staged, and held: a member and an outsider reach the same verdict and digest, and index nothing of the circle, for four migrations that fill an index from a circle's table. A device that has loaded a checkpoint numbers the entries as its publisher does.
