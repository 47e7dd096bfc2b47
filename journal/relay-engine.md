# The embedded engine, and group commit

All figures are from one 32-core virtual machine that others were loading too (load average 10 to 25), on ext4, where
a bare `fsync` took 0.15 ms back to back and 0.4 ms after a pause. Tails are noisy.

## SQLite or redb

**The problem.** Each record goes into its store's log and into two or more indexes, one of them by author: 30,000
places at random. I wrote the SQLite engine first, since the project already carries SQLite, and then checked the choice
with a throwaway program: 290-byte records, an author among 30,000 and an audience among 8,001 for each, on top of
300,000 records, each batch durable. Two runs:

| records a commit | SQLite, WAL | redb 5 | SQLite, index keyed by `position / 4096` first |
| --- | --- | --- | --- |
| 1: median commit | 0.11, 0.13 ms | 0.57, 0.41 ms | 0.12, 0.25 ms |
| 32: records a second | 24,200, 23,800 | 9,800, 10,400 | 64,600, 53,700 |
| 512: records a second | 40,600, 32,200 | 24,000, 21,900 | 253,000, 210,000 |
| file | 106 MB | 136 MB | 107 MB |

SQLite stays. The third column shows that the cost is the random index pages and not the records. I did not adopt it:
reading one circle would take a seek for every 4,096 positions, 244 for each day of log, and for a supervisor that
times 2,000 circles. The plain index already takes 50 times the expected peak. It is the first thing to try if one
relay must take more.

## A shortened file

SQLite treats a truncated write-ahead log as an interrupted commit, and opens happily without its end: acknowledged
entries would vanish without an error. So a `witness` file counts commits. It is written after each `fsync` and never
synced itself, so it can only lag, and a log that is behind it is refused. I suspected that dirtying a second file would
slow each `fsync`; in a bare loop it did not, beyond the noise (0.45 and 0.46 ms with it, 0.38 and 0.42 without).

A full disk was tried on a 6 MB tmpfs: the append fails as `Full`, the head stays, and appends resume when there is
room. That test needs such a disk, and is ignored by default.

## Group commit

The sequencer admits the next batch while the last is being made durable, and has no timer. With `examples/load`, 16
devices sending signed 100-byte writes on a fixed schedule to a relay with four threads, for 10 s:

| | offered a second | saved | commit → saved, p50 and p99 |
| --- | --- | --- | --- |
| one entry an append (`BATCH_REQUESTS = 1`) | 20,000 | 17,271 of 200,000 | 6.9 s, 11.9 s |
| group commit (17 entries an append on average) | 20,000 | all | 3.2 ms, 71 ms |
| group commit | 40,000 | all, with a backlog | 0.57 s, 3.0 s |
| group commit, two devices | 100 | all | 1.6 ms, 2.4 ms |

At 40,000 all four threads were busy; signatures alone should take about two of them. The last row includes up to
1 ms of the load generator's timer; its appends took 0.6 ms. An earlier run gave 3.2 and 10.5 ms while another program
was syncing the disk.

Opening a store of 30,000 users and 3,750 circles took 1.2 s.
