# Where the fleet's slowest writes wait

**The problem.** `churn` had [a p99 of 381 ms](writes-behind-a-backlog.md#measured) at 3,000 devices, against a target of 100. This page traces that. Nothing was changed for speed.

## Measured

52ec8ed2 ("old") against e96bb40f with one unrelated fix ("new"). Each workload ran alone on 32 cores, with 9,000 devices, 3,600 users, 2,400 circles, 6 relay cores and 25 s of load.
**There was one run of each,** so small differences mean nothing. None had a violation. Waits are p99 in ms, for store, circle and spanning writes.

| workload | commit | visible on full devices | on light ones | saved | longest stall |
| --- | --- | --- | --- | --- | --- |
| `churn` | old | 38, 48, 40 | 37, 29, 38 | 25 | 348 |
| `churn` | new | 39, 31, 37 | 34, 34, 33 | 22 | 410 |
| `join-reload` | old | 47, 289, 103 | 28, 14, 28 | 13 | 545 |
| `join-reload` | new | 58, 291, 106 | 30, 21, 35 | 16 | 549 |
| `reconnect`, 600 users revoked | old | 1,607; 4,461; 9,511 | 10,691; 8,098; 11,936 | 2,914 | 17,711 |

The new commit's `reconnect` did not start. A supervisor's install now closes her circles' epochs, and the lab's founder then wrote to them. The founder opens them first now.

## Churn

That run meets the target on both commits. It does not refute the 381 ms, since it differs in three ways: it had no other workload beside it, 40 full devices for 12, and three times the circles.
With 12, the same changes fall on fewer devices.

Two histories from a busy machine, with 12 and 16 full devices, were split into stages: until the app made the write, until it was saved, and until the reader had it.
Most of the slowest deliveries spent nearly all their time on one full device, as its reader or its author. It had just been removed from circles, or added to some. A late start, which is the lab's own delay, was seldom a large part.

The code gives two causes, which were not timed apart. With over 3,000 rows in tables that have circles, a purge runs in a staging copy of the whole database, and the device folds nothing meanwhile.
The scrub that follows a purge takes a dozen transactions or more on the thread that syncs, and then empties the write-ahead log.

## What to try

- **Churn.** Purge in place up to a larger size, since rewriting a row costs much less than folding one. Scrub one table for each poll, behind sending.
- **The join reload.** The longest stall is the length of the load, 0.5 s here. Only [folding while a circle loads](shortcuts.md#what-was-not-built) removes it.
- **The reconnect and the burst.** The relay used 2 of its 6 cores, and the generator started writes on time. A live session that falls one page behind queues at the rate for backlogs, with the returning devices (`send_block` in `relay/src/session/feed.rs`).
  A run with a high `--catch-up-bytes-per-second` would show what that costs.
- **A revocation** still makes a device review all its circles (`read_change` in `sync/receive/rosters.rs`). For another user's devices, the circles that list her should do.
