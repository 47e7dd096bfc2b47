# The layers of syncing

## The problem

`circlestore/src/sync/` had grown to 27,000 lines, and 60 of its files formed one import cycle. Two types tied it together.

- `ReceiveBatch`, one open transaction, reached the whole `Session`. That held the sender, the publisher, the downloads and the reporter. So the code that purges a circle could change any of them, and did.
- 28 files took the `Syncer` itself, with all of its 21 fields.

What a connection was for was spread over five places: `ConnectionPurpose`, `Parted`, `BlockHandling`, `PocketPhase::Resting` and `awaits_an_answer`. Every message passed
through all five, in an order that only the code showed. The next piece of work is to run long jobs in short steps, and to fold other audiences while a circle loads. That changes exactly those places.

## What was built

- **One enum of modes**, `syncer/mode.rs`. Each mode holds its own state, and only the syncer changes the mode.
- **Layers.** The table in `sync/mod.rs` lists them, and `layering.rs` reads that table. Records that everything looks at, such as a transfer or a tally, went down into `state/`. Folders that mixed a transaction's steps with talking to a relay were split. So `recovery/` became `losses/` and `recovery/`.
- **Signals.** A transaction, now `Batch`, no longer reaches any part. It queues a `Signal`, and one `match` in `syncer/parts.rs` routes them all. The parts return events, such as `LoadEvent`, `Round` and `PartedEvent`.
- **`Replica`** is what a part is lent: the database, its mirror in memory and the session's cursors.
- **The ordinary way.** `Circumstances` is chosen once for a block, and `Precautions` once for a plan. The ordinary ones do nothing.

| | before | after |
| --- | --- | --- |
| files in the largest import cycle | 60 | 0 |
| pairs of folders that name each other | 17 | 0 |
| imports between top-level modules that point upwards | 59 of 121 | 0 of 153 |
| files that take the `Syncer` | 28 | 2, both for drivers |
| files that can reach the sender, loader or publisher from inside a transaction | 48 | 4 |
| files that take a transaction at all | 48 | 63 |
| most files with methods of one type | 6, `Planner` | 1 |
| files; lines | 125; 26,963 | 184; 29,367 |

The code grew. About half of that is imports and the first lines of new files, and the rest is the routing, which used to be implicit.
This was no speed work, and no speed was measured.

## How we knew that nothing changed

A seed's fingerprint is a hash of every message and its time. Two hundred seeds had the same fingerprint and the same counts before and after.
Crashes in the simulation strike at the nth write to the disk, so one write more or in another order would soon show.
`seq FROM TO | circlestore-sim work` prints both for each seed.

## Options that were not taken

**Events for everything.** A purge, the end of an outbox item and the erasure of a revoked device must happen in order, inside one transaction, and later steps read their results.
As events they would need a loop that runs until nothing is left, and the order would be hidden in it. So calls that go downwards stay calls. Only news for a part is a signal.
There are two exceptions to "between steps". A pin must close its checkpoint before the next write is folded, so signals are routed after each write. And the token by which new writes count as signed
must be dropped before the database is unlocked, so it moved into the `Session`.

**A trait for the syncer,** which the folders would take in place of `&mut Syncer`. That passes any test of imports, and changes nothing about who can reach what.

**A mode for a hold, and one for reading the store again.** Both are on disk, and both hold together with a load: a device on hold loads its circles, and a store that is read again is offered checkpoints.
One enum would need a variant for each pair. They stay in `SyncState`. A hold is one of the `Circumstances`, and `read_block` in `syncer/dispatch.rs` is the one place that chooses what becomes of a block.

## What is still tied

- The fields of `SyncState` and of its `Recovery` are open to all of `sync/`. Rust can show a field only to a module's ancestors, and `losses/`, which changes them, must be above `outcomes/`, which reads them.
- `recovery/` calls the sender and the publisher directly, since what it signs next depends on whether the last entry had room. `send/` asks `files/` for a write's claims.
- Every write is still checked against two rules of the log: whether it names the other copies of its author, and whether a resume has dropped its place. Those decide what every reader accepts, so no device may skip them.
- The device's own entries still pass through `receive/own_receipts.rs`, since that is how a copy is noticed.
