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

## A delete that names its rows, and its undo

Three more changes were measured together, in the same way, with `DELETE FROM photo`, integer keys and test builds. Each figure is from one run, in MiB.

| peak | commit | writer's sync | `undo` |
| --- | --- | --- | --- |
| before them | 145 | 120 | 289 |
| after | 125 | 119 | 67 |

- **Keys have no spare room.** `collect` gave each of the 200,000 keys room for four values. Without that, the level while the write is folded fell from 97 to 79.
- **The outbox's description** of the write is freed before SQLite stores its own copy. That gained next to nothing: the last step still adds 48, where it added 49.
- **An undo is planned in slices** of 8 MiB. Each gives the rows whose parents are back by then, and a further pass takes their children. What eight passes leave is planned whole: a long chain, a cycle that spans slices,
  or rows that must do without a parent. Holding only each row's keys and references was not built, since that still grows with the rows.

**Left.** A commit's memory still grows with the keys that it names, and its peak is where the outbox stores their description as JSON. Freeing the capture's notes on such rows earlier changed nothing, and was taken out.
A strict delete, and rows that a store's delete sets aside in a circle, are still held whole.
In a browser and on Android, the savepoint's journal stays in memory.

`rows/tests/fold/large_deletes.rs` checks the outcomes, and `costs.rs` that a queued delete does not hold its rows.
