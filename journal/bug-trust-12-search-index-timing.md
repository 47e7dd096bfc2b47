# trust-12: a new search index told an admin what a circle held, by a commit's duration

Status: fixed.

**How it showed.** An admin added an FTS table whose content was a view. The view counted to 30 million only if some note had a certain word, and she read the delay in the log.

**The cause.** The rules treated an index as a view, which runs only when an app asks. An index's query runs in every commit.

**The fix.** From store format 6, a new index may use an older circle table, or a system table that tells of circles, only by naming that table as its content. It then copies each row's own columns, and runs no query of anyone's choosing.
That also covers a trigger on a table of the store's that feeds an index from a circle table.

**The test.** `a_new_search_index_can_only_copy_an_older_circle_tables_own_columns`, in `rows/tests/schema/confinement.rs`, failed without the fix.

**The cost.** A migration can no longer index an older circle table through a view. It can still do so for a table that it creates.
