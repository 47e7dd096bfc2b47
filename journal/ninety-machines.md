# A lab that hides nothing, on 90 machines

**The problem.** The fleet's good figures came from light devices on their relay's own machine and from full devices in memory. Its p99 covered only apps
that were current, without saying how many those were. A write that came by a checkpoint was timed nowhere, a session that ended before it was current was
dropped, and a lost shard hung the run. [The fleet's page](../workloads/README.md) describes the lab as it is now, and
[the full-size run](earlier-measurements.md#the-fleet-on-separate-machines) has the figures.

## Decisions

- **Count every pair of a write and a reader, and give two p99s.** One over all pairs would time apps that nobody is looking at. One over current apps
  alone improves as the system gets worse: in the first mass reconnect it covered 3% of the pairs and was 33 s, while that over all open apps was 172 s.
- **A missed target does not fail the command.** Waits depend on the machine, and the tests run these workloads. A figure that was never measured is a miss.
- **Open the apps in pockets only after the others are current.** Otherwise 24,000 openings would hold up the last writes that are timed.
- **A twentieth of the writes come from pockets.** People write while they look at the app. But a share under 1% would hide those writes from the p99.
- **Shard 0 builds its store before the others need to be there.** A full-size store takes four to seven minutes, so eight were built at once.

## What the checker found

- **A revoked device's blocks lacked some spanning writes**, which the relay sent only as private copies. A mass reconnect on one machine showed it, and it is fixed.
- **A full device "missed" a few circle writes** in three runs, though its rows were right. A device whose circle tables are large purges a circle in a staging copy
  *before* it folds the block that removes it. That block's earlier writes to the circle are then never reported to the app, which could not have seen their rows anyway.
  A small run with large circles gave the same report three times, each for writes between the device's cursor and its removal. The checker now excuses
  exactly those, and the small run passes.

  **The large runs kept no history, so for them this cause is inferred.** It fits. In all four cases the run's schedule removes that user from that circle.
  With 2 million rows only the supervisor's tables pass the threshold, and only
  it was reported. With 150,000 every device's do, since the threshold falls with the size of the file.

## What the runs found

- **Reads beyond the relay's memory have one queue.** With 16 MB of recent writes for the store, returning devices were served by PostgreSQL, and all were current only
  after 203 s. With 144 MB it took 29 s. A longer outage, or a relay with many busy stores, will meet the slow case.
- **A member of many circles can take very long over one sync.** After a million entries, every circle with no checkpoint is due one. The supervisor's first
  `sync` then uploaded about 8 kB a second, apparently for its 2,000 circles one at a time, and had not returned when `join-reload` was given up. This is not fixed.

## The archive's query

One query read up to a page of the index for each stream that it merged. Now each stream is first read for its equal share of the page, and only those that
may have more are read further. Paging through 99,867 records of 499 circles read 4.7 million index rows in 7.0 s before, and 0.41 million in 3.7 s after.
The times are single runs on a loaded machine. A read of four streams or fewer is still one query.

## Wrong guesses

- **That idle stores cost a run nothing.** They shared the relays' memory for recent writes, which spoiled the first mass reconnect.
- **That building a store through one relay would spare etcd.** Every relay keeps every busy store open, so etcd sent all eight builds to twenty relays.
- **That the generator's machines were enough.** They were under a third busy on average, and still started writes late in the burst and the reconnect.
