# A staging copy that follows the log

**Problem.** While a staging copy existed, a device passed over every block, so that the copy's rows stayed those of the original. A nurse who joined or left a large circle saw nobody's writes for seconds.
Leaving even a tiny circle did that, if her other circles were large. Visible p99 on full devices was 705 ms in `churn`, and 2.0 s in `join-reload`.

## Options

| option | why not |
| --- | --- |
| Note every changed row in the original, and copy those at the switch, as for the outbox. | Both databases add rows to the same tables with rowids and running totals: deleted rows, changed keys, recent changes. Each would need a rule of its own. |
| Load into hidden tables of the database in use. | That was [the earlier design](showing-a-circle.md), with four ways of showing a circle. |
| **Keep the blocks, and fold them again in the copy** (chosen). | Each write that comes during a load is folded twice. |

Only the last was built. The second fold changes rows alone. The outbox, the cursors, the chains and the feeds come over at the switch, as they did before. A kept block carries its audiences' chain lengths, which is all that the fold needs of them.
The copy is switched in only if each audience in view has the original's digest and authors' numbers, so a mistake in the second fold costs a copy and not a wrong row. The session goes on after the switch, without a greeting.

A block that does more than change rows waits for the switch, as all blocks did: one with a migration, with a missing key, or on a device that is on hold or recovering lost writes.

## Purges

A purge was one load: delete the circle, scrub every table, switch. It is now two.

1. The rows are deleted, in place if that circle is small. A large one needs a copy for which the blocks wait, since no device may show a circle past its removal.
2. The scrub is a load that brings nothing in, and follows the log. Every copy scrubs what was owed when it was made.

A scrub also went in place if the circles had few rows, however large the tables that they share with the store, such as the rows' identities. Those now count.
At 2 million rows, `churn` had a visible p99 of 28 s, and the app's commits were up to 14 s late. That table is the likely cause, since it has a row for each store row whose key the app chose. Circles' identities
now have a table of their own, so a purge leaves the store's alone. That run has not been repeated.

In a folder with no key a copy writes the whole file. So the rows that may be erased in place grow with it, from 3,000 to 48,000 at 650 MB. The largest of those will take more than 100 ms.

A table's rewrite and an index's sort cannot be cut short in SQLite. They need nothing but the copy, so another thread does them, and a following copy's commits too. The browser and the simulation do the same steps inline.

## Measured

`./run phone workloads/realistic.toml --set data.tables.note.rows_in_busiest_circle=200000 --cases join`, one run each, without link-time optimisation, at a load of 60 to 100 on 32 cores. Waits mean nothing there, so
the figure is the most processor time that the syncing thread spent between two looks at its socket. It was measured before free pages were cut off.

| | before | after |
| --- | --- | --- |
| joining 200,000 rows: the longest step | 300 ms | 84 ms |
| leaving them: the longest step | 1,312 ms | 85 ms |
| joining: processor time in all | 5.6 s | 6.4 s |
| leaving: processor time in all | 7.1 s | 8.3 s |

By `perf`, deleting the rows was 22% of a leave, and zeroing free pages 26%. Blocks now wait only for the first. A copy now cuts its free pages off, which the device did afterwards anyway.

**The fleet's p99 has not been measured since.** On that machine even light devices had a p99 of 2 to 3 s, before and after.

## Wrong guesses

- **That the copy is made where the load was begun.** Blocks are folded between the two. So the joined circle's tail goes on in the kept blocks, up to the copy's own cursor.
- **That a scrub can be staged at any time.** During a load of the store, each waited for the other for ever. Two of 150 seeds found that.
- **That a kept block can always be read again.** A roster's snapshot can forget its epoch or its author first, and the device then accused the relay. Such a snapshot now gives the copy up.
- **That the second fold gives the same rows.** It gives them other rowids, since the joined circle has taken the next ones. The original notes its new rowids, and the switch restores them.

## What is left

- Blocks wait while a circle of over 3,000 rows is deleted: about 1.3 s of processor time for 200,000.
- A scrub runs in place if the device loses its connection or is restarted meanwhile, since a purge must not wait for a relay. The outbox's own tables are always scrubbed in place.
- A folder with no key is copied twice when a large circle is left. Its copy waits for any long reader in another process, and so does a `sync`.
- A purge still writes all of each table that can hold circles' rows, with the store's rows in it, and the records of recent changes. An encrypted folder is then merged whole.
- A second join waits for the first one's switch. A device publishes no checkpoint while it has a copy.
- A load of the store, and reading the store again, follow nothing.
