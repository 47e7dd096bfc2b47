# What a large store costs a small circle

**Problem.** In [`churn` at 2 million rows](the-whole-size-on-one-machine.md), a full device's slowest load of a circle took 35 s where the median took 0.16. Visible p99 was 0.74 s, and the slowest first install took 165 s.

Unless they say otherwise, the figures come from single runs without link-time optimisation, at a load of 60 to 160 on 32 cores. Trust the bytes, and the processor times roughly.

## The slowest load waited behind a purge

`churn` with three full devices showed it again, at 96 s. Two of them kept making copies of their 780 MB files, one for each circle that they left. That run, on an overloaded machine, also reported 1,914 violations. Those that were read were writes still unfinished at its end. Three things added up.

1. **A purge wrote `task` again.** That table holds circles' rows and 38,000 of the store's. Up to 48,000 rows this ran in place, and held up the app and the fold. That is the likely cause of the 0.74 s.
2. **Beyond that it copied the whole database,** so as not to hold up the app. A circle that is joined meanwhile waits for the copy, since there is only one.
3. **Each commit of that copy hashed the whole reference history,** which has the birth of every visit. A copy commits each of its first 16 steps, and each table's scrub is a step.
   The hash lets a load that resumes find damage. A large join, a migration and a first install paid it too, in a folder with no key.

The floor for a purge is to read the pages of the tables concerned, and to write those that have a trace.

| option | why not |
| --- | --- |
| Let a join give up a copy that only scrubs. | It wastes more copies, and does nothing for the stall in place. |
| Keep the store's rows of such a table apart. | The app's SQL needs one table. |
| Zero the unused bytes of every page as it is written. | SQLite has summed a frame of its log before a VFS sees it. Four VFSs would need it, and older files would still need a scrub. |
| Zero them in the file, behind SQLite. | Its cache would write the traces back, and a torn write would break a page's checksum. |
| **Zero them through `sqlite_dbpage`, in the pages that `dbstat` lists** (chosen). | It needs a flag for SQLite's build, which a crate cannot pass on. A Rust app that leaves it out keeps the rewrite. |

Only the last was built. A sweep in many short transactions would be unsound: between two, SQLite can move a page that has a trace to a place that has been swept.

The reference history is a hash chain, so a commit now hashes only its head. A load that resumes follows the chain once. That finds the same damage.

With a key, a purge ends with a merge, which decompressed every page and compressed it again. A page whose newest record is a compressed one is now only decrypted and sealed anew.

## The slowest install was a replay

It was the admin's. She may vouch for the store's only checkpoint and nobody has yet, so her device [replays the log](lone-keeper.md). That takes as long as it took the keeper: 165 s beside 171. The fleet now reports the median too.

| first install of 2 million rows | processor time of the syncing thread |
| --- | --- |
| a nurse, with no key | 21 s |
| a supervisor in 2,000 circles, with no key | 26 s |
| a nurse, with a key (`./run phone`) | 25 s. It took 51 s in all, beside 35 for a bare download and 52 for plain SQLite. |

The 40 s of 064a63d9 was for rows whose download took 19 s. On the same 2 million imported rows (`workloads/leave_and_join.py`), that commit took 18.4 s of processor time without a key and 24.3 with one. 9d8351e6 took 18.4 and 26.0.
So the load has hardly changed.

The profiles are flat. `memmove` has 6 to 8%, the allocator about 13% in all, and nothing else over 6%. Three items grew faster than the rows, and are gone. Each share is by `perf`, from before.

| item | share of that thread |
| --- | --- |
| Each step went through all the circles that were loading, for queued writes that might wait for them. | 7% for the supervisor |
| Each batch of 256 pages copied the page file's map of uncommitted pages, and dropped it. | 2%, and the allocator's part |
| The hash of the reference history, as above. It exists only for the install's last commits. | not told apart from other hashing |

## What each change gains

`workloads/leave_and_join.py`, with 60,000 tasks: one `sync` that leaves a small circle and joins another. The changes were made in this order.

| change | before | after | how |
| --- | --- | --- | --- |
| Zeroing, in a folder with no key | 1.12 s of processor time, 556 MB written | 0.075 s, 0.7 MB. The first purge writes 14.5 MB. | 1.9 million visits before. 1.2 million after, in a development build. |
| The merge, in a folder with a key | 4.43 s of processor time, 134 MB | 0.55 s, 134 MB | 1.2 million visits, in development builds |
| Hashing only the history's head | | | Not timed alone. A purge now makes no copy at these sizes. A test counts the pages that it reads. |

## Timed

Three alternating runs of 064a63d9 and e0804671, without link-time optimisation, so all that lies between them counts. The four groups ran side by side on their own cores of 32. The host was short of processors during the last run of the first commit, and the last two of the second.
Every run checked its rows. The first two groups kept their files in memory.

| | 064a63d9 | e0804671 |
| --- | --- | --- |
| **`churn`**: 100,000 visits, 38,000 tasks, 1,500 devices of which 6 are full, 12,000 changes an hour | | |
| visible p99 of the store's writes, ms | 297; 259; 477 | 18; 34; 24 |
| a full device's slowest load of a circle, ms | 731; 844; 2,134 | 196; 530; 257 |
| **`leave_and_join.py --visits 1000000`** | | |
| leave and join with no key, s | 0.47; 0.64; 0.66 | 0.06; 0.09; 0.07 |
| the same with a key, s | 1.50; 1.70; 2.39 | 0.68; 0.80; 0.73 |
| install with no key, s | 10.7; 10.9; 15.6 | 6.6; 11.3; 11.1 |
| install with a key, s | 13.8; 13.8; 20.9 | 7.9; 12.7; 12.2 |
| **`./run phone`**: 399,000 realistic rows | | |
| a first install, s | 10.1; 9.7; 12.6 | 9.2; 9.4; 11.1 |
| a night, s | 2.41; 2.55; 3.36 | **3.04; 2.90; 4.05** |
| **the same, joining 40,000 rows**, s | 0.62; 0.65; 1.02 | **0.81; 0.71; 1.36** |

**A night and a join are slower than at 064a63d9**, by 9 to 33% in each pair. They download 15% more, and wake their threads three to five times as often. That was not traced. `churn` was not run again at 2 million rows.

## What was profiled, and left

- **A replay of 2 million rows** reads about 20 kB and writes 11 for each row in its first third, since two indexes of 100 MB get their entries at random. Moving and summing pages is about a third of its time. Only a load can sort them first.
- **A night** of 45,000 writes spends 49% in getting pages. Rebuilding one from the page file is 31%, of which zstd is 17. Reading ahead on other cores would need the keys of the next records, which only SQLite can turn into pages.
- **A local commit** writes the same four pages as at 064a63d9, with one sync. It has three more small system calls, for [the mark beside the log](page-checksums.md). No statement is compiled for it.
- **Applied writes a second** got no change. [The earlier profile](fold-speed.md) stands.
- **Spanning writes that delete in a circle** still leave the outbox one for each round trip. A guard would have to pass over its author's own writes, and know that none of them has lost in the store. A relay cannot tell that.

## What is left

- A circle that is joined still waits for a scrub's copy. That now takes 768,000 rows in the tables that circles share, and 48,000 in a folder with a key, whose copy is free. A table with a search index counts in full, as before.
- An encrypted folder is still merged whole after each purge.
- A copy's commits still hash the deleted rows and the record of recent changes. Both grow with the retention, and no workload here fills them.
