# What a write costs a device

**Problem.** A device applied entries at a third of plain SQLite's rate, and the target was 0.8. A local commit took 2.4 times as long, against a target of 1.6. A write on screen took 223 µs, against 75.
**None of those targets is met.** Entries apply 15% faster, or 27% with a key, and commits take as long as before. The profiles were taken on a heavily loaded machine, so this page gives counts and shares, except under "Timed".

## Applying entries

In `./run bench`, the thread that folds had 2,513 samples, and plain SQLite's whole process 977.

| on that thread, before | samples | what was done |
| --- | --- | --- |
| the rows: reading, merging, references, writing | 987 | nothing |
| authors' numbers, and the time in a write's id | 289 | The numbers wait in memory until the commit. |
| the commit | 230 | nothing |
| decrypting and parsing | 204 | A block's parts are unsealed on up to four cores. |
| the digest | 164 | Its elements are expanded on up to four cores. |
| publishing and checking checkpoints | 130 | nothing |

- **Statements.** Catching up 1,000 writes now takes 5,080 statements, opening included. Over 4,300 are on the app's rows: a look, a parent and a change for each row. The count was 16 a write at 52ec8ed2, but format 7 had removed some already.
  The numbers took three to five for each write, and now take as many for each author in a block. So they gain nothing where every write has another author.
- **The unsaved numbers last for one transaction,** like the digests. They therefore need no care for other processes, and a rollback drops them.
- **postcard's `to_extend`** made a call for each byte of a hash or a UUID: 98 samples, and a like share of a commit. `codec::append` replaces it.
- **Two statements were compiled anew at each use,** because their tables have partial indexes. One was a twentieth of what two live devices spent on handling blocks. `+?` in place of `?` stops that.

The rows alone cost as much as all of plain SQLite, since a verdict must read each row and its parents before it writes. With the commit, 0.8 is therefore the ceiling of this design, reached only if all else were free.

**Not built: verifying the next block while this one folds.** Signatures are already checked on four cores, so on an idle machine the wait should be about 4% of the time. A batch holds one block, which arrives in fragments, so the driver would have had to join and decode it twice.

## A write on screen

With a key, the page file took 41% of the processor at the peak, and signatures 7%.

| of 15,366 samples | | what was done |
| --- | --- | --- |
| rebuilding a page that SQLite was about to change | 1,372 | SQLite shows the page's bytes first. A table of locations, lineages and hashes, 640 kB at most, now recognises them. |
| AES-GCM, mostly on records of under 100 bytes | about 1,100 | The library spent most of each call on copying and setting up. AWS-LC, which devices link for TLS, replaces it. |

In one short `bench --encrypt`, the reader's reads of its page file fell from 211,477 at 7a2b6cb9 to 109,262, and the writer's from 497,643 to 276,267. The reader's peak memory rose from 41 MB to 50. Other work landed between the two builds.

One thing is given up. A change to a page that SQLite still holds no longer finds damage to that page's older records. The next real read or merge does.

75 µs is out of reach while each write has its own signature: in the same run plain SQLite alone took 86.

## A local commit

It takes 30 statements against plain SQLite's 3, and had 1,616 samples against 595. No step is large.

| | share |
| --- | --- |
| writing and syncing the log | 36% |
| taking the app's statements back, and applying their net change through the fold | 20% |
| the app's SQL, in the sandbox | 16% |
| the outbox | 9% |
| beginning the transaction | 6% |
| checks of the user's standing | 5% |

Only the cheaper encoding was built. A cache of the library's records would save five statements, for an estimated 4%, and every writer of those records would have to know of it.
Keeping the app's changes in place would save a fifth, and be a second route to a verdict. Both together would give about 1.8.

## The default storage

`./run storage`, one run at 50,000 rows and 25,000 writes a day, with the changes above. [An earlier run](page-differences.md) had 2 million rows, whose pages do not fit in SQLite's cache.

| | SQLite's own file | a page file |
| --- | --- | --- |
| a day, MB written | 466 | 22 |
| 88 syncs, processor seconds | 5.3 | 7.9 |
| warm, before the merge: one visit; a patient's visits, µs | 8; 63 | 10; 55 |
| the same: opening; a scan, ms | 2.7; 5.2 | 13.5; 5.5 |
| a local commit's median, ms | 4.0 | 4.6 |
| earlier, at 2 million rows: a day, MB written | 13,163 | 870 |
| the same: warm queries | 1 | 3.6 to 6.4 times |

**The defaults stay.** A new device on Android or iOS has a key, and so a page file, and it is a phone's flash that wears out. A folder without a key is a desktop's or a server's.
There large reads would be several times slower, and the app's own SQLite could no longer read the file, which the guides allow. `rekey` gives any folder a page file.

## Timed

All the changes together (0d8156af, 20053c4f), in three alternating runs on 32 cores. They were not timed one by one. A write on screen was [timed later](figures-after-format-7s-speed-work.md#every-run). The command was `./run bench`, shortened to 1,000 commits, 450 visible writes
and 10,000 entries in two rounds. Every run's rows were right. The host kept the last run of the new build waiting for 6 s, and that run has both of its lowest rates.

| medians and ranges | before | after | over plain SQLite's, before and after |
| --- | --- | --- | --- |
| entries applied a second | 11,177 (10,969–12,015) | 12,873 (10,523–13,394) | 0.37, 0.40 |
| with a key | 7,843 (7,687–8,119) | 9,950 (5,922–10,017) | 0.23, 0.29 |
| a local commit, ms | 0.38 (0.36–0.39) | 0.41 (0.37–0.41) | 1.9, 1.9 |
| with a key | 0.61 (0.54–0.64) | 0.62 (0.50–0.71) | 2.2, 2.1 |
| commit to visible, ms | 2.4 (2.4–2.4) | 2.4 (2.3–2.7) | 2.1, 2.1 |
| with a key | 3.1 (2.8–3.1) | 2.9 (2.7–3.6) | 2.5, 2.7 |
| peak memory, MB, without and with a key | 36, 42 | 38, 45 | |

The profile had promised about a quarter without a key. The first block's wait, the publishing at the end and the hand-overs to other threads are not in its samples.
