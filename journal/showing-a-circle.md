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

## Beside a large table

Beside another circle as large, the ratio was still 4.6 to 6.8. The mirror inserted all over the twin's index, as the load
used to, and it copied the whole table however small the circle's share of it.

**Loading in place** would copy nothing, so I looked at it again. Views that hide the loading circle would have to stand in for
the table in the app's own views and triggers, and every statement's target would have to be rewritten. Before building that I timed
its lower bound: plain SQLite inserting 200,000 notes among as many, with nothing hidden.

| `checkpoint_speed` at 09aec22, on tmpfs | |
| --- | --- |
| plain SQLite, in one transaction | 2.56 s |
| plain SQLite, in transactions as short as an import's | 4.66 s |
| the whole import, with a sorted mirror | 3.27 s, and 1.05 s afterwards to free the old table |

The short transactions cost more than the copy that they would avoid, so it was not built. These two were, and each is kept where it wins:

- **A sorted mirror.** The rows are copied while the twin's indexes are late, and the entries come from the shown index, which has them in
  order already. I had expected following live writes into a half-built index to be the hard part. It is a delete and an insert.
- **Copying the circle in** by one long transaction on a second connection, which gives way to a writer as a long jump does. It touches
  no shown row, but needs the app to pause its writing for as long.

From the catch-up benchmark on tmpfs, one run each. The load was between 30 and 100, so processor time and bytes say most.

| | processor time | written | ratio |
| --- | --- | --- | --- |
| 125,779 notes beside as many: the old mirror (59d1af8) | 4.6 s | 1,740 MB | 4.6 |
| **a sorted mirror** | 2.2 to 2.8 s | 403 to 422 MB | 1.9 to 2.5 |
| 25,219 beside ten times as many: the old mirror, after three tries at copying in | 7.7 s | 2,808 MB | 39 |
| a sorted mirror, after two | 2.3 s | 374 MB | 11 |
| **copied in**, while the app only reads | 0.8 to 0.9 s | 200 MB | 2.1 to 2.4 |

The third row is why the fallback was sorted too (09aec22): I had thought it too rare to matter. An index is turned back into a table
by the same edit of the schema, with its entries.

The old table used to be freed row by row, all over its indexes again. Its b-trees now go to tables of junk, each deleted in its own order.

## The longest commit

An ordinary join had one transaction of 57 to 86 ms, the one that shows the circle. I expected the exchanges, since each makes SQLite
read its schema again. A profile gave them 3 ms. Nearly 60 went on copying small tables in and deleting them from the twin: two of
them had just under 4,096 rows. A table is now exchanged from 256 rows on, if the shown side is smaller. In five alternating runs each, the
app's longest commit went from 52–68 ms to 30–43 ms.

## What still misses

With an app that never pauses, or in a browser, a large circle beside a far larger table still costs what the table does, and as
much disk again for a while. Unique, partial and nullable indexes are never late, so they still cost a page for each row.

A purge beside a large circle deletes row by row under the lock: 2 s for 200,000 notes. Two large circles that load at once share a
twin, so the first to appear copies the other's rows back.
