# Files beside the rows

A write holds at most 2 MiB, so an agency's 3 MB wound photo was refused. [The guide](../docs/guide/files.md) has what was built.

## Options

| question | considered | chosen, and why |
| --- | --- | --- |
| Where claims live | In each part's clear header, with checkpoints that list their files | As small chunks in the engine, sent ahead of the write. The log, snapshots and vouches do not change, and it works in stores of every format. The price: no relay learns that a row is gone, so a claimed file is never deleted. |
| Where relays keep files | Object storage | As chunks under made-up publishers. Both engines, backups, mirrors and quotas then needed no change. The price: a cluster has them in PostgreSQL, a mirror's full copy repeats them, and the collector lists four chunks for each MiB in each round. |
| Where devices keep them | Files beside the database | In the database, so that a claim commits with its write, and encryption, browsers and the simulation work as they are. A staging copy copies them too. |
| How an upload yields | Whole chunks, or the pieces of large writes, whose window aims at 500 ms of queue | Pieces under a window that aims at 50 ms. In a model of six links, from 3 Mbit/s at 300 ms to 1 Gbit/s, 40 MB gets over 90% of the link and queues under 100 ms (`sync/files/window.rs`). |
| How an author notices a restore | Check every recent file in every session | Check the three newest, since a backup loses those first, and all if one is lacking. Each is also checked daily, and before her copy is released. |

## What failed

- The simulation found that a pinned empty file outlived a purge. Nothing of it was ever fetched, so the device never learned its audience.
- An unclaimed file in a quiet store was never collected: an upload does not move the head, so the store counted as idle.

## Not done

- Deleting files that were once claimed, and object storage on a cluster.
- Letting a reader upload a file that a restore has lost. A relay would have to check each chunk against the index.
- Telling a member that her claim was ignored.
- A photo in the Larkspur app. Swift's calls were generated, and not compiled. The two mutants are listed, and were not hunted.
- Files were not timed on a quiet machine.
