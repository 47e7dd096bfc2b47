# A migration in a staging copy

**Problem.** A migration ran in the database in use, in one transaction, under the lock that every query needs. Dropping a column of 400,000 rows held an app for 27 to 50 s.
Plain SQLite takes half a second. The rest is the fold: each erased value is an edit that digests and checkpoints follow, and the table is then scrubbed.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Make the fold faster | Even plain SQLite's half second is five times the target. |
| Commit the migration in slices | The app would see half a table converted, and a migration can lose on its last row. |
| Run it in place, with a budget of steps, and move to a copy when that is spent | SQLite's progress handler also decides `TooCostly`. An interruption that was mistaken for that would be a wrong verdict. |
| Fold the whole block in the copy | A fold ends outbox items and moves cursors. Those go on changing in the original, so two versions of them would have to be merged. |
| **Run only the migration in the copy, and fold its block at the switch** | Chosen. The copy changes only rows and the schema, as a load does. One function decides a migration, wherever it runs. |

The original keeps the very rows that the migration meets, with the app's writes on top. That is what an exact conversion of a late write needs, so the writes made meanwhile need nothing new.

## Stopping just before it

The data cursor moves by whole blocks, and only a relay can make the mark for a position. So a relay now starts a block with each write that may be a migration. If one does not, the migration runs in place, with the same verdict.

The block is kept on disk. Asking for it again would have been simpler to trust, but a device that has been busy for half a minute is often offered a checkpoint instead, and the work would be lost.
A relay can lose the block meanwhile, so the copy is given up if the log has resumed since.

## Which migrations

One that may work on more than `in_place_rows` rows: those of the tables that its statements name, of their descendants, and of every table with a search index. Creating a table, a view or a trigger names nothing, and nor does adding a plain column.
Staging every migration would be simpler, but would copy the whole file for the commonest kind. A load that passes a migration is staged too, however few rows it brings, since it may build an index on all of them.

## Measured

`cargo run --release -p circlestore --example migration_wait -- 400000 drop plain` prints the app's longest query and commit. With `in-place` after it, it measures the old way.
These are single runs on a memory disk, without link-time optimisation, on a machine whose load was about 90. The app made 50 writes a second, which all meet at the switch.

| migration, on 400,000 rows | until it is in view | longest query or commit | peak memory |
| --- | --- | --- | --- |
| drop a column | 11.3 s | 157 ms | 88 MB |
| convert a column, encrypted | 10.9 s | 83 ms | 89 MB |
| create an index | 2.7 s | 66 ms | 72 MB |

With the four writes a second that the example now makes, and a load of about 100:

| migration, on 400,000 rows | longest wait in place | in a copy | peak memory in place | in a copy |
| --- | --- | --- | --- | --- |
| drop a column | 6,693 ms | 97 ms | 42 MB | 88 MB |
| convert a column, encrypted | 12,851 ms | 46 ms | 57 MB | 89 MB |

On that machine's shared disk the drop's longest wait was 720 ms, with or without a key.

## What went wrong

The relay's first cut was at the position before the migration. A page from the engine has only the reader's writes, so it could be left empty, and an empty page meant "nothing up to the head". Devices passed over writes.
The directed tests had a write before every migration. Of 150 simulated histories, 18 failed. The cut is now after the preceding record.

Five more failed after that. A session that passes over blocks took a device with no access at a block's position for a revoked one. A new device that replays the log has none before its join.

## What is left

- After a drop, a device that has files looks through its rows for those that are still named. That is part of the switch.
- The migration is one step of the syncer, which reads no socket meanwhile. A removal is heard of afterwards, as it was before, and a kill starts the migration again.
- A browser has one thread for queries and syncing, so a copy gains it nothing until the fold's loops can stop between slices.
- A switch makes a feed's audiences stale, and a consumer would miss the writes that follow. So a device that feeds one migrates in place.
- The switch ends the session, so each device greets its relay again.

## Three alternating runs

`migration_wait 400000 drop plain` and `circlestore-lab bench --set bench.visible_writes=900` ran on 32 idle cores.

| | 064a63d9 | 8f56fea3 |
| --- | --- | --- |
| the app's longest wait during the migration, ms | 2,679, 2,568, 3,361 | 42, 26, 24 |
| its whole time, s; memory, MB | 2.7, 2.6, 3.4; 36 | 3.9, 5.7, 5.4; 116 |
| writes applied a second | 8,089, 7,467, 5,869 | 9,730, 7,426, 7,712 |
| over plain SQLite's | 0.23, 0.24, 0.25 | 0.35, 0.31, 0.31 |
| a local commit over plain SQLite's | 2.02, 1.98, 1.89 | 2.22, 2.08, 2.09 |
| visible p99, ms | 4.9, 6.2, 10.3 | 6.1, 6.7, 7.4 |
| the worst overhead, bytes | 182 | 198 |
