# Leaving nothing of a purged circle

**The problem.** `grep` found a removed circle's text in the database's free pages.

**The wrong guess** was that `secure_delete` would be the whole answer. In plain SQLite (Python's module): a `WITHOUT ROWID`
table with one index, 6,000 random `REPLACE`s over four circles, then a `DELETE` of one. Copies of its text left in the
file, over ten seeds:

| `secure_delete` | copies | files with any |
| --- | --- | --- |
| off | 22,881 | 10 of 10 |
| `FAST` | 9,887 | 10 of 10 |
| on | **52** | 10 of 10 |

Deleted cells and freed pages are zeroed. The rest are presumably old copies of cells that a rebalancing moved, in pages
that live on. So the b-trees have to be written again: all of them, by `VACUUM`, or those that can hold a circle's rows.

One 112 MB folder with 100,000 circle rows that stay, 200,000 store rows, and all those writes in its outbox. One run
each, in memory-backed files, on an overloaded machine, so these are CPU seconds:

| | |
| --- | --- |
| `VACUUM` of a copy, with Python's SQLite | 0.65 |
| a sync that leaves an empty circle and rewrites those tables (development build) | 0.75 |
| the same with a search index on the 100,000 rows | 1.9 |

**Here the rewrite is no cheaper.** It was chosen for how it grows. `VACUUM` copies the whole store, two million rows on
every phone, under one lock and through a temporary copy that an encrypted device would hold in memory. The rewrite
leaves tables with no audience column alone, and lets go of the lock after each table. It needs `secure_delete` always on.

A large table that holds both store and circle rows gets no such saving, and is copied through memory at each purge.

Two more places held the text: the outbox's record of the device's own applied writes, and the WAL, which is now
checkpointed and truncated last. The list of tables still owed is committed with the purge, so a crash only delays it.

The rewrite has since given way to [zeroing the pages' unused bytes](large-stores-and-small-circles.md).

## What the simulation's thief found

The tests above staged one purge each. The simulation now reads a disk's raw bytes after every purge, and at once found
four more places, and a longer run two more. Each has a test in `regressions/purges.rs`, which was seen to fail without its fix.

| what was left | why | fix |
| --- | --- | --- |
| Other people's values, in the WAL. | A strict write carries what it read. One that was still queued at the purge was rejected a moment later, after the scrubbing. A write that lost then kept its whole content too. | The outbox is scrubbed again when such a write finishes. |
| The rows of a move that had lost. | Its inserts are listed under the *new* audience, and the purge took out only the old one's changes. | A write that did not apply loses all its content. |
| The same for a rejected move, found by reading that fix. | Rejected items are kept, since they are in no log. But these rows were not the writer's. | It keeps only its deletes, which are keys. |
| A circle's key, in the WAL. | A new device had the key, and its user left before it began to load. There was nothing to purge, so nothing was scrubbed. | Dropping a key is followed by a scrubbing. |
| Rows on free pages, in 2 of the first 10,000 seeds. | A page that was taken from the free list goes back to it unzeroed when a savepoint is rolled back. | A scrubbing ends by using every free page once. Its cost is not measured. |
| The rows of a second move, in 2 more. | It lost because the first was rejected, and named neither the purged circle nor its rows' origin. | A move that lost keeps only its deletes too, and the outbox is scrubbed after it. |

The thief was wrong once. She saw the text of write 6 in a staged chunk of the store, where zstd had put the start of one
marker next to the end of `w56`'s. Markers now carry their number twice.
