# Giving state one owner

This page was written afterwards, from the commits that it names. Where they give no reason, it says so.

## The problem

Files were small, and hid large structs. `Rows` had methods in 37 files, and in 43 by the time that it was changed. `Device` had them in 18, `Batch` in 16 and `Syncer` in 13.
Any of those files could change any field, so a reader had to read them all to learn what one field meant. A session had 23 fields and no enum of its phases.
One import cycle ran through 15 files of the relay. A new merge rule compiled and acted as last-writer-wins, because nine places compared rules with `==` or had a catch-all arm.

## What was done

| commit | change | files |
| --- | --- | --- |
| abeb9c04 | All that a merge rule decides is in one file, in methods that match exhaustively. | |
| 2eb06b3d | Roster changes are split into store, circle and key changes, so each roster's match needs no catch-all arm. That costs a byte on the wire. | |
| b1fc6ad5 | Each part of syncing keeps its own state, and is passed only what it needs. A session has phases, and ends for a named reason. | 45 |
| 5378e206 | Only one folder sees the fields of `Rows`. It lends the others the tables and their own state. | 104 |
| fab851a1 | Storage no longer names the device or the native build. A test fails on any import cycle. | 35 |
| bb091a0e | The database's fields are private. Outside storage, the outbox can only be read. | 63 |
| bc4ddb50 | The relay's shared state and caches move beneath the modules that use them, which ends its cycles. | 50 |
| cdf2c7dc | The fold, the catalog and the sandbox get private fields too. | 69 |

One pattern did most of it. State that belongs together became a type with private fields. A step that coordinates several such types became a plain function, whose
arguments say what it may touch.

These commits were to change no behaviour. The simulation gave a cheap check of that, since each seed has a fingerprint of all that happened in it. The first 60 seeds kept theirs
across b1fc6ad5 and bb091a0e, and the first 30 across 5378e206.

## What was planned and not done

**There are still two WebSocket libraries.** The plan was to keep one. The relay uses `tokio-websockets`, and the device `tokio-tungstenite`. A device distrusts its relay, and the
client in `tokio-websockets` sets no bound on the answer to an upgrade. It also refuses an answer with more than 25 headers (e93cb1b0). The history does not show that moving the relay to the
other library was tried or measured.

**The lists of error names are checked, and not generated.** The plan was to generate each SDK's list from one table. Instead, one test compares the library's names with TypeScript's types and with the reference
(036980e6), and a Python test compares those types with the list that Kotlin, Swift and Python share. The history gives no reason. The effect is that each list is ordinary source, with its own groups and comments,
and that no build has a step which generates code. In return a new name is written in four places, and a test says which one is missing.

## What is left

- **"One place" often means one folder.** `Device` has its methods in `api/`, and those of a native build in `native/device.rs`. `Rosters`, the fold and the schema's reader also have theirs in several files,
  one for each subject.
- **Some functions take a whole context.** One that is given the `Syncer` or a `ReceiveBatch` can still reach much, since `SyncState` and `Session` have fields that all of `sync/` can change.
- **The compiler asks about a new merge rule or roster change only where there is a `match`.** Clippy refuses a catch-all arm in the files that decide them. A test for one kind with `matches!` or `if let` still compiles, and so does the
  simulation, which shares no code with the fold.
- **Names of stored types stay as they are,** because the lists in `compatibility/formats/` have them. Where two types of a crate shared a name, the one that is not stored was renamed. In the lab, each command still has its own `Arguments`.
