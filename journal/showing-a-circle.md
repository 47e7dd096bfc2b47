# Showing a loaded circle

## The problem

A circle is built in hidden twins of the app's tables, and must then appear whole. Other writes may wait 250 ms at
most, and the whole join of 200,000 rows should take at most three times a plain sorted insert.

## Options

From the `checkpoint_speed` example on an otherwise idle virtual machine, with SQLite's default WAL checkpoints. A
transaction's time includes the checkpoint that its commit may start. Each note references any of two million visits,
which is the worst case for the index on that column.

| 200,000 notes | whole join | longest transaction | purge |
| --- | --- | --- | --- |
| copy the rows in (843599f), two runs | 7.7–8.4 s | about 2 s | 1.1 s |
| **exchange b-trees** (9cfb9eb), six runs | 5.9–6.6 s | 120–138 ms | 0.06–0.07 s |
| the same beside 200,000 shown notes, mirrored first, three runs | 13.1–14.5 s | 278–385 ms | 1.7–2.6 s |
| plain SQLite, one transaction, with the index | 1.3–1.9 s | | |
| plain SQLite, one transaction, without it | 0.6–0.9 s | | |

Loading in place behind filtering views was not built. The app's tables would have to be views, which take no upsert,
and every query would pay for the filter at all times.

## The choice

A twin has its table's columns and indexes, so the two can exchange root pages in `sqlite_schema`. Only the smaller
side is then copied: a small circle in, or a few shown rows out. Where both are large the shown rows are mirrored into the
twin in steps, and the fold keeps the copies true until the exchange. A purge takes the same way out.

`ALTER TABLE RENAME` would be the official route, but indexes cannot be renamed, and triggers follow their table.
Editing the schema has a trap of its own: SQLite must know that the transaction changed it, or after a rollback it could
keep the wrong pages. So real DDL follows the edit, and a test rolls an exchange back under a second process.

## Indexes last

**With the exchange alone, the join took 3.5 to 4.7 times the floor with the index, not 3.** The exchange was expected to halve it, and took off
a quarter. The cost is not the rows but the short transactions: each inserts a few thousand entries all over the index,
and so writes most of its pages again. On a busy machine, one run each:

| | join | longest transaction |
| --- | --- | --- |
| a WAL checkpoint every 1,000 pages | 5.1 s | 122 ms |
| **every 16,000** | 3.3 s | 202 ms |
| every 16,000, and a 48 MB cache | 3.1 s | 181 ms |
| no fsync at all, to see what is left | 2.2 s | 46 ms |

In the whole benchmark the app's commits then waited up to 227 ms. A profile put a third of the processor's time in
writing pages to the log and moving them, and the app's own commit had to sync them all.

Building the index last removes the rewriting, but `CREATE INDEX` cannot be cut into steps: it took 340–460 ms for these
rows, and grows with the circle. A table without a rowid whose key is all its columns has the same b-tree as an index,
though. So the twin's index is dropped, its entries are sorted in memory and put into such a table in steps, and one edit
of `sqlite_schema` makes that the index. It takes no NULL and checks no claim, so other indexes are still kept row by row.

One run each, on a machine at a load of 60 to 90. The middle row had a small store.

| about 200,000 rows | ratio | commits' p99 | longest |
| --- | --- | --- | --- |
| before (ef6ef03, under the profiler) | 2.3 | 277 ms | 277 ms |
| indexes last, steps half as long, the log still moved inside a commit | 2.6 | 397 ms | 397 ms |
| the same, with the log moved on another thread (d119645) | 2.2 | 34 ms | 66 ms |

So the late index did not help the waits by itself: one move of a long log was all of the p99. The other thread without
the late index was not measured on this join. The mirror below is such a load, and outruns it.

Timing each transaction found two more long ones. Deleting 41 MB of used chunks at the end took 99 ms, since deleting
overwrites; they now go as they are used. Counting both sides, to choose whether to mirror, took 352 ms; counts now stop early.

## What still misses

**Beside another large circle** the ratio is 6.8 and the commits' p99 176 ms, though the longest, 224 ms, is now within the
limit: the old table stays as a mirror after the swap, and is freed in steps. Mirroring inserts all over the index, as the
load used to. Giving it a late index means following live writes into a half-built one, and was not built.

A purge there still deletes row by row under the lock. Two large circles that load at once share a twin, so the first to
appear copies the other's rows back.
