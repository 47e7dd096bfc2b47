# Attacks on the mirror

[The mirror](mirror.md) was read and tried by a tester who wrote none of it. The code was that of 01df2a67, and the program a debug build from about then.
Relays and devices were real processes on loopback, with folder mirrors. An unmount was played by renaming the folder. Each case ran once, unless a count is given.

**The hand-over between relays held. All five faults come from trusting that the mirror still holds what was put there, or from leaving it.**

## What broke

| bug | what happens |
| --- | --- |
| [mirror-1](bugs/mirror-1-an-unmount-during-a-copy.md) | A short unmount during a full copy destroys the mirror, or gives false receipts. |
| [mirror-2](bugs/mirror-2-a-mirror-rolled-back-under-its-relay.md) | A mirror that is rolled back under its relay goes unnoticed, and two relays can serve. |
| [mirror-3](bugs/mirror-3-a-mirror-that-was-left-still-serves.md) | A mirror that was left still heals a relay, on which a revoked user reads new writes. |
| [mirror-4](bugs/mirror-4-a-half-healed-folder-serves.md) | After a failed heal, the messages lead to serving a short log with no store stopped. |
| [mirror-5](bugs/mirror-5-damage-shows-only-when-the-disk-is-lost.md) | A damaged copy is noticed only when it is needed. |

## What held

"Nothing lost" means that a new device, on a relay that had healed, read every row whose write had been reported `saved`. In the first two cases four devices wrote without a pause, a third of the rows being 150 kB.

| tried | result |
| --- | --- |
| 9 times `kill -9` under load, going on from an empty, an old or the same folder in turn, with full copies being made | Nothing lost of 455 writes. |
| 10 times `kill -9` under load on one folder, with a lag of 1 s and none in turn; then a clean stop and an empty folder | Nothing lost of 435 writes. |
| `SIGSTOP`; a second relay takes over and makes a full copy; `SIGCONT` | The first gave no receipt, and exited with `MirrorTaken`. Its folder then healed. Nothing lost. |
| Four relays started at once beside a running one, three times | One was left each time. Nothing lost. |
| A read-only mirror; an unmount while no copy is being made | Writes stayed pending and `/readyz` failed. It recovered with no restart. Nothing lost. |
| Lag, `kill -9`, the same folder with no lag, `kill -9`, an empty folder | Nothing lost, and no store stopped. |
| Lag, a clean stop, an empty folder | No store stopped. |
| Lag, `kill -9`, an empty folder, with or without lag | The store stopped. |
| Then the first folder again, with a write that the mirror lacked | It took the mirror's history, with a warning, and the store stayed stopped. |
| The latest folder with an empty place or an old copy of its mirror; a restored backup with the live mirror | `MirrorMismatch`. |
| No `--mirror`; `restore` into a mirrored folder | `FolderMirrored`. |
| `backup` of a running relay with a mirror | It succeeded. |
| Missing pieces or batches, and a start on the relay's own folder | It warned, and made a new copy. |

## Limits that a relay cannot see

- An empty folder with an old copy of the mirror serves the old log. Only a device that has read further can tell.
- An empty folder with an unmounted mirror makes a new mirror, and passes `/readyz` with no stores. Writes stayed pending, and nothing was lost once the disk was mounted and the folder emptied again.

## Not tried

S3, a full disk, a power cut, a machine that is rolled back with its memory, packs, checkpoints' chunks, trimming, and circles' wraps. No run reached the 1,024 batches of a pack.
Overlapping puts, the replay of chunk edits over a full copy, and which claims a compaction keeps were read, and no fault was found.
