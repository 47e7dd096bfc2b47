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

## What still misses

**The join takes 3.5 to 4.7 times the floor with the index, not 3.** The exchange was expected to halve it, and took off
a quarter. The cost is not the rows but the short transactions: each inserts a few thousand entries all over the index,
and so writes most of its pages again. On a busy machine, one run each:

| | join | longest transaction |
| --- | --- | --- |
| a WAL checkpoint every 1,000 pages | 5.1 s | 122 ms |
| **every 16,000** | 3.3 s | 202 ms |
| every 16,000, and a 48 MB cache | 3.1 s | 181 ms |
| no fsync at all, to see what is left | 2.2 s | 46 ms |

The device and the example now use 16,000 while they load. Building the index last would remove the rewriting, but
`CREATE INDEX` cannot be cut into steps: it took 340–460 ms for these rows on that machine, and grows with the circle.
What should work, and is not built: sort the entries outside SQLite, fill a table of the index's shape in order, and
give the index that table's pages.

**Where both sides are large**, the swap frees the old pages in one go, and a purge deletes row by row under the lock.
Two large circles that load at once share a twin, so the first to appear copies the other's rows back.
