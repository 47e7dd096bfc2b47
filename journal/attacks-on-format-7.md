# Attacks on format 7

Someone who had written none of them tried [late writes](late-writes.md), [undo](undoing.md), [lanes](lanes.md), [retries](retrying.md), [searches](search-backlog.md) and the proofreading of schema files.
It was done through the command line, with one relay and three or four devices, on a busy machine. The cases were written by hand, after reading the guides and the converting code.

## What was found

| bug | what a user sees | status |
| --- | --- | --- |
| [seven-1](bugs/seven-1-a-late-upsert-keeps-a-stale-value.md) | A late insert into an `upsert` table ends `applied`, and its value is lost. | fixed |
| [seven-2](bugs/seven-2-a-drop-misses-rows-deleted-before-a-new-key.md) | A dropped column stays readable in deleted rows, if their table had got a new key. | fixed |
| [seven-3](bugs/seven-3-an-undo-drops-a-value-that-a-migration-moved.md) | An undo says `left: 0`, but lacks a value that a migration has moved. | fixed |
| [seven-5](bugs/seven-5-an-undo-brings-back-too-much.md) | An undo copies a renamed row, or sets a reference that someone has cleared. | open |
| [seven-4](bugs/seven-4-a-write-after-a-queued-reopening.md) | A write that follows a queued closing and reopening is rejected. | open |

One known limit was confirmed. With `DELETE FROM o WHERE id IN (SELECT id FROM t WHERE unit = 'g')` beside a conversion of `t`, a late write that sets the unit is converted, and its row in `o` stays. No serial order gives that.

## What held

| design | tried | judged by |
| --- | --- | --- |
| late writes | 46 cases, of which the checker refused 4 migrations: sums, upserts, chains of writes, two and three migrations, rivals before and after, swapped and split columns, rebuilds, generated columns, collations, key updates, `OR IGNORE` | plain SQLite, over every place that the applied writes could have among the migrations |
| the same, beside other features | four loads from a checkpoint, a pending move and a pending restore in a circle table | reading the rows |
| undo | those migrations between a delete and its undo; pending undos; rival undos, also across a load; moves; a purge; an author's rule; a read-only member | plain SQLite for the first, and otherwise reading the rows on two devices |
| what a newcomer learns | She saw no record of a circle, of a moved row, or from beyond the retention. A closed circle forgot too. | `circlestore_deletions` |
| lanes | about 25 orders of add, remove, leave, close, revoke and write. Four times, a removal behind 25 writes of 80 kB and 25 adds, with the sender killed nine times and the removed member watching. | She never got the later write, and no item stayed pending. |
| retry | sums, rivals in other columns, key updates, strict deletes, chains, migrations before and after the rejection | Each applied once or failed by name. |
| searches | rebuilds, new keys, replaced columns, undo, and an index of 7,000 rows whose trigger scans 9,000 | a plain query's count |
| proofreading | 20 files with odd line ends, marks, spaces, comments and scripts; 5 migrations | 52ec8ed2 |

Not tried: clusters, the SDKs, restored backups, undos of over 2 MiB, and deletes from before the raise.

## Refusals that lose nothing

- Prisma's `-- This is an empty migration.` is refused, as the changelog says. An app that applies a tool's whole folder has to skip such a file.
- A block comment that starts with `/*/` is taken to end there, so a `--` and a lone carriage return inside it are refused.
- A rejected write whose conversion expects values can never be retried. It fails as `ChangedSinceRead`, although no row has changed. So does a key update whose row has changed, which a restore would follow.
- A retry leaves out the value for a column that has been dropped, and no conflict keeps it.
- A delete cannot be undone at all after a migration has read a generated column of its table, or has both deleted from the table and converted its rows. It fails by name.
