# A search is right, or fails by name

**Problem.** A search found 2,466 of 12,000 notes. Its trigger looked up a column with no index, a commit has 200 million steps for an index, and a row that met the spent budget was recorded as having no entries.
Separately, a device's own index named its table by number, so it stayed empty once a rebuild had given the name to a new table.

| option | why not |
| --- | --- |
| No budget | An admin's query would hold every reader's database for as long as she liked. |
| Each later commit works off the rest | A row that never ends would cost every commit its whole budget. |
| The syncer works off the rest | An offline device, or one that never syncs in this process, would never search. |
| A flag for "incomplete", with no list | Rows that rightly have no entries would be tried again in each slice, so nothing guarantees progress. |

**Chosen.** The rows that a commit leaves are listed in the index's own table of keys, so a purge erases them with the rest. A statement that names such an index first works off the list, in up to 20 commits,
and otherwise fails as `TooCostly`. Only whoever searches waits. One more listed row says that the whole index has been surveyed. Folders of 52ec8ed2 lack it, so their first search repairs them, with no conversion.

A device's own index follows the next table and columns to bear the dropped ones' names.

**What remains.** A write to a table that the trigger looks up still compares the whole index. A row on which the trigger's statement fails has no entries, where SQLite would have refused the row.
A live query that meets a backlog works it off on the thread that has committed.
