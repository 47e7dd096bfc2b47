# Large deletes

A delete of one key can reach any number of rows. Its writer and every reader held them all in memory, several times over ([outbox-2](bugs/outbox-2-undo-too-large.md)).

## What was changed

- **The fold** holds 2 MiB of a write's deleted rows. The rest waits in `circlestore__removed`, in the same transaction, and filing, the digest and taking a queued write off read it from there.
  No verdict depends on where a row waits, since readers of a replayed circle spill at different rows.
- **The capture** keeps only the keys that it has touched, and never reads the rows that a cascade alone has taken.
- **Taking the capture back** was the largest part. `ROLLBACK TO` reads every page that has changed since the savepoint into SQLite's cache, and may not spill any: 105 MB here.
  But a rollback to a savepoint that *opened* the transaction only discards pages, and keeps the write lock. So transactions now begin with a savepoint, and a capture of over 32 rows goes back to that.
- **The savepoint's journal** is in a temporary file, where SQLite has those.

`ROLLBACK; BEGIN IMMEDIATE` would have saved as much, but another process could write in between. Deferring the cascades would not have helped a plain `DELETE` of many rows. Neither was built.

## Measured

One album has 200,000 photos of 570 bytes. The writer runs `circlestore sql 'DELETE FROM album'` and then `sync`, and another device runs `sync`. Each figure is that process's peak resident memory,
`ru_maxrss` from `wait4`, in one run. "Before" is a release build of 52ec8ed2. "After" is a test build, about 26 MB of which is the program's own pages.

| peak, in MB | commit | writer's sync | reader's sync |
| --- | --- | --- | --- |
| before, a cascade | 652 | 304 | 383 |
| after, a cascade in a circle, with text keys | 94 | 87 | 80 |
| after, `DELETE FROM photo`, with integer keys | 142 | 119 | 74 |

**Left.** Memory still grows with the keys, most where the write names each row. Freeing the capture's notes on such rows earlier changed nothing (146 MB), and was taken out. Planning the undo of those rows took 318 MB, its sync 69 and a reader 48. A strict delete, and rows that a store's delete sets aside in a circle, are still held whole.
In a browser and on Android, the savepoint's journal stays in memory.

`rows/tests/fold/large_deletes.rs` checks the outcomes, and `costs.rs` that a queued delete does not hold its rows.
