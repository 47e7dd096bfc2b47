# tables-6: a search misses rows if its trigger compares a `NOCASE` column

Status: fixed.

**Found by.** Independent testing of rows and tables.

**How it showed.** `WHEN new.status = 'published'` left out 'Published'.

**Cause.** `new.x` became a scalar subquery, which has an affinity and no collation. In a trigger it is the other way round.

**Fix.** The row is an outer query's, read as `+x`, and an aggregate gathers the entries. An explicit `COLLATE` would overrule a column on the left. Joining the row into the `FROM` would make it NULL under an aggregate of no rows.

**Test.** `fold/triggered_searches.rs`, which compares generated writes with SQLite's own triggers.

**Cost.** Indexes are compared once after the upgrade. Until its next migration, an older folder with an FTS table reads its schema's history at each start.

The first version kept one entry for each rowid only in a trigger's feed. `a_search_index_holds_no_more_text_if_its_join_lacks_a_condition` showed that a view's needs it too.
