# trust-12: a new search index told an admin what a circle held, by a commit's duration

Status: fixed.

**How it showed.** An admin added an FTS table whose content was a view. The view counted to 30 million only if some note had a certain word, and she read the delay in the log.

**The cause.** The rules treated an index as a view, which runs only when an app asks. An index's query runs in every commit.

**The fix.** From store format 6, a new index may use an older circle table, or a system table that tells of circles, only one row at a time: as its content, or by a trigger with no subquery whose work for a row is limited as a CHECK's is.

**The test.** `a_new_search_index_can_only_copy_an_older_circle_tables_own_columns`, in `rows/tests/schema/confinement.rs`, failed without the fix.

**The cost.** A migration can no longer index an older circle table through a view, a join or a subquery. It can still do so for a table that it creates.

**Attacked.** An index and a trigger were tried over another index of a circle table, its shadow tables, `fts5vocab`, `dbstat`, SQLite's own tables and the system tables, in one migration and in two. All that could tell of a circle were refused. No durations were measured.
