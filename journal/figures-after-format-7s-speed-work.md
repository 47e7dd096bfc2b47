# Figures after format 7's speed work

Most of the speed changes had been judged by counts and profiles on a busy machine. This page times them together: 52ec8ed2 ("old") against 38f15592 ("new").

**A night and an install download about half as much, but a phone still misses every target for its waits.** A first install takes two thirds of the time. After a night the hard case gains a fifth, and the ordinary nurse nothing.

## Targets

The phone's targets are for 2 million rows, and these runs had 399,000. So a night and an install are judged by their ratio to the old commit. Results are medians. Those with a link come from that page's own runs.

| a phone | target | result | |
| --- | --- | --- | --- |
| 12 minutes | 0.7 s | 0.75 s; realistic 0.72 | missed |
| 11 hours, hard | 0.38 of the time, 0.41 of the bytes | 0.82, 0.43 | missed |
| 11 hours, realistic | 2 s | 2.9 s | missed |
| a first install | half the time | 0.64; realistic 0.66 | missed |
| the same, over its download | 1.15 | 1.7; realistic 2.6 | missed |
| a join, over a plain insert | 1.5 | 3.8; realistic 2.5 | missed |
| the app's longest commit meanwhile | 50 ms | 25 ms in the worst run | met, at a fifth of the size |
| a circle's first joiner | 1.5 | [no remedy was built](shortcuts.md#what-was-not-built) | not measured |
| a supervisor's install | 3 s | 9.0 s | missed |
| entries applied, over plain SQLite's | 0.8 | 0.38 | missed |
| a local commit, over plain SQLite's | 1.6 | 1.56 on a shared disk, but [1.9 alone](cost-of-a-write.md#timed) | missed |
| commit to visible, over plain SQLite's | 1.7 | 2.3 | missed |
| on screen at the peak | 15 kB a second, 75 µs | 68, 274; realistic 54, 327 | missed |
| flash in a day, by default | 0.8 GB | [the default is unchanged](cost-of-a-write.md#the-default-storage) | not measured |
| the lossy link, over a bare download | 1.2 | 1.4; realistic 1.5 | missed |
| memory | 128 MB | 74 MB at most | met, at a fifth of the size |

| the fleet | target | result | |
| --- | --- | --- | --- |
| one app in five on screen, p99 | 50 ms | | not measured |
| churn, p99 | 100 ms | [381 ms](writes-behind-a-backlog.md#measured), with 3,000 devices | missed |
| a join reload, p99 | 100 ms | | not measured |
| the mass reconnect: p99; all current | 0.5 s; 25 s | [0.33 s; 8.2 s](writes-behind-a-backlog.md#measured) at a tenth of the size, where older code passes too | not measured at its size |
| a burst: the longest single write | 1.5 s | [1.1 s, and once 1.7](writes-behind-a-backlog.md#measured), with 1,000 devices | not measured at its size |
| a burst: until all have it | 8 s | 10.9 s in those runs | missed |
| a circle of 3,000 readers, p99 | 100 ms | 72 ms, and once 209 | met in two runs of three |
| a machine with every leader dies | 1.5 s | | not measured |
| 5,000 idle stores | 0.5 core | [0.7 to 1.0](many-stores.md#figures) | missed |
| 5,000 stores: saved p99 | 50 ms | 15 to 21 ms in those runs | met, with 14,000 devices of 600,000 |
| a small store beside a burst, p99 | 100 ms | 30 to 32 ms | met, likewise |
| a relay dies | 3 s | 0.8 to 2.2 s | met, likewise |
| twice the relays | 1.8 times the devices | | not measured |
| a revocation in the largest store | 1 s | | not measured |

## Method

The commits ran alternately, old first, three times each, with no warm-up. The machine had 32 AMD EPYC cores, an ext4 disk and BBR. Both were release builds with thin link-time optimisation and no debug information.
The old commit [borrowed the workloads](../workloads/README.md#a-phone). A run had three steps:

```sh
LIMIT=115 workloads/figures hard:0-5 realistic:6-11 hard-small:12-15 realistic-small:16-21 supervisor:22-27
LIMIT=60 workloads/figures bench:0-15 bench-encrypted:16-31
LIMIT=90 workloads/figures large-circle:0-15 feed:16-21 hard-join:22-27 realistic-join:28-31
```

- **A step's groups ran side by side,** on separate cores and one disk. Two trials of the command line ran beside the first step, on the last four cores.
- **Only the new commit ran `supervisor` and `feed`,** so its other groups had more neighbours. That may count against it.
- **The host was not quiet.** It kept the machine's processors waiting for 0.1, 58 and 13 s in the old runs, and for 85, 8 and 17 s in the new. Byte counts are steady, but processor times vary by half.
- Every group that finished checked its rows, and none was wrong. The old commit's second `bench-encrypted` passed its 60 s, and was stopped. The two trials of the command line check no rows.

## Every run

Each cell has the three runs in order, or one number if they agree. A run's figure for 12 minutes is itself the median of three.
The lossy link and the peak had 50,000 rows, and the supervisor 8,000 rows, 1,000 circles and 15,000 devices.

| case | commit | seconds | bare download, s | plain SQLite, s | MB down | MB written | processor, s | peak MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12 minutes, hard | old | 0.77, 0.86, 0.77 | 0.49 | 0.06, 0.10, 0.06 | 0.28 | 0.84 | 0.24, 0.32, 0.24 | 47.8, 47.1, 47.6 |
| 12 minutes, hard | new | 0.75, 0.74, 0.76 | 0.52, 0.51, 0.51 | 0.08, 0.07, 0.07 | 0.28 | 0.47 | 0.22, 0.21, 0.23 | 48.0, 48.3, 47.6 |
| 12 minutes, realistic | old | 0.72, 0.78, 0.72 | 0.50, 0.45, 0.44 | 0.07, 0.13, 0.08 | 0.22 | 0.57 | 0.20, 0.26, 0.20 | 46.9, 46.8, 46.7 |
| 12 minutes, realistic | new | 0.72, 0.70, 0.72 | 0.51 | 0.06, 0.05, 0.08 | 0.22 | 0.27 | 0.21, 0.19, 0.21 | 48.3, 49.0, 48.8 |
| 12 minutes, cold, hard | old | 0.87, 0.95, 0.84 | 0.51 | 0.28, 0.40, 0.30 | 0.28 | 0.84 | 0.26, 0.40, 0.29 | 47.8, 47.3, 47.0 |
| 12 minutes, cold, hard | new | 0.85, 0.90, 0.85 | 0.54, 0.53, 0.54 | 0.36, 0.42, 0.37 | 0.28 | 0.47 | 0.30, 0.28, 0.28 | 47.8, 47.6, 47.2 |
| 12 minutes, cold, realistic | old | 0.74, 0.85, 0.76 | 0.46, 0.45, 0.44 | 0.23, 0.31, 0.26 | 0.22 | 0.57 | 0.20, 0.34, 0.22 | 47.4, 47.4, 46.9 |
| 12 minutes, cold, realistic | new | 0.76, 0.77, 0.74 | 0.45, 0.45, 0.46 | 0.30, 0.31, 0.28 | 0.22 | 0.27 | 0.26, 0.26, 0.23 | 49.1, 49.5, 49.0 |
| 11 hours, hard | old | 3.72, 3.82, 3.83 | 2.75, 2.77, 2.80 | 0.85, 1.27, 1.10 | 5.17 | 27.5 | 2.26, 2.83, 2.38 | 70.2, 69.6, 69.8 |
| 11 hours, hard | new | 2.54, 3.12, 3.27 | 1.39, 1.40, 1.37 | 0.97, 1.17, 1.44 | 2.21 | 22.3 | 1.97, 2.58, 2.66 | 57.0, 60.1, 59.7 |
| 11 hours, realistic | old | 2.55, 2.75, 2.70 | 1.54, 1.52, 1.54 | 0.60, 0.90, 0.69 | 2.52 | 15.6 | 1.29, 1.63, 1.57 | 53.9, 57.3, 54.9 |
| 11 hours, realistic | new | 2.51, 2.88, 3.26 | 1.05, 1.02, 1.05 | 0.74, 1.18, 1.04 | 1.41 | 15.2 | 1.81, 2.13, 2.41 | 55.4, 55.7, 55.7 |
| first install, hard | old | 17.9, 19.9, 19.4 | 12.4 | 4.38, 6.88, 4.45 | 25.3 | 240 | 8.91, 12.9, 10.8 | 63.0, 62.0, 61.7 |
| first install, hard | new | 12.5, 12.1, 13.6 | 7.22, 7.22, 7.23 | 5.77, 5.31, 5.09 | 14.9 | 237 | 9.01, 8.20, 11.3 | 65.3, 65.6, 65.1 |
| first install, realistic | old | 12.5, 16.9, 13.6 | 7.32, 7.34, 7.31 | 3.06, 3.70, 3.25 | 15.1 | 201 | 8.14, 12.8, 9.54 | 61.2, 62.2, 60.4 |
| first install, realistic | new | 9.04, 8.74, 11.6 | 3.44, 3.41, 3.44 | 3.08, 2.94, 3.84 | 6.64 | 201, 202, 201 | 7.93, 7.54, 10.7 | 62.3, 62.3, 66.7 |
| joining 39,900 rows, hard | old | 0.69, 1.05, 0.74 | | 0.21, 0.35, 0.21 | 6.50, 6.51, 6.50 | 26.7, 26.8, 26.8 | 0.79, 1.14, 0.84 | 52.3, 54.5, 54.7 |
| joining 39,900 rows, hard | new | 1.20, 0.76, 1.00 | | 0.31, 0.20, 0.33 | 7.12, 7.10, 7.11 | 27.3 | 1.33, 0.92, 1.15 | 58.6, 58.3, 58.7 |
| joining 39,900 rows, realistic | old | 0.78, 1.06, 0.98 | | 0.20, 0.30, 0.32 | 4.40, 4.41, 4.41 | 25.2 | 0.89, 1.18, 1.10 | 58.7, 60.6, 59.3 |
| joining 39,900 rows, realistic | new | 0.83, 0.71, 0.77 | | 0.33, 0.24, 0.31 | 4.04, 4.03, 4.03 | 24.4 | 0.95, 0.84, 0.90 | 56.7, 56.5, 55.7 |
| lossy link, hard | old | 11.2, 11.3, 9.42 | 5.20, 6.36, 5.21 | 0.10, 0.15, 0.10 | 0.82 | 3.80, 3.79, 3.81 | 0.50, 0.73, 0.52 | 49.3, 49.1, 50.1 |
| lossy link, hard | new | 4.38, 4.57, 4.58 | 3.35, 3.26, 3.03 | 0.13, 0.12, 0.10 | 0.40 | 2.97, 2.98, 2.99 | 0.42, 0.35, 0.50 | 45.0, 44.8, 44.2 |
| lossy link, realistic | old | 4.61, 5.63, 5.13 | 3.60, 3.03, 2.98 | 0.09, 0.10, 0.07 | 0.41 | 2.25, 2.25, 2.22 | 0.30, 0.52, 0.30 | 44.1, 43.5, 43.9 |
| lossy link, realistic | new | 4.64, 4.54, 4.63 | 2.85, 3.20, 3.18 | 0.08, 0.09, 0.07 | 0.34 | 2.13 | 0.43, 0.36, 0.40 | 46.1, 45.7, 46.3 |
| supervisor's install, realistic | new | 8.88, 9.01, 9.11 | 5.62, 5.75, 5.60 | 0.13, 0.14, 0.14 | 11.4 | 24.8, 24.7, 25.2 | 4.64, 4.40, 4.64 | 72.8, 74.4, 73.2 |

| | hard, old | hard, new | realistic, old | realistic, new |
| --- | --- | --- | --- | --- |
| the longest commit during the join, ms | 4.31, 9.01, 6.26 | 24.6, 6.98, 14.8 | 4.93, 13.7, 9.85 | 8.38, 8.44, 6.42 |
| 10 s at the peak: kB a second | 67.9, 67.8, 67.9 | 67.8, 67.7, 67.5 | 54.3, 54.2, 54.2 | 54.2, 54.2, 54.1 |
| the encoded changes alone | 22.9 | 22.9 | 17.3 | 17.3 |
| µs a write | 327, 509, 443 | 249, 282, 274 | 303, 407, 358 | 280, 328, 327 |
| plain SQLite's | 21.6, 32.8, 19.5 | 23.9, 34.1, 79.2 | 19.5, 21.4, 28.3 | 23.6, 34.1, 33.6 |
| peak MB | 44.0, 43.7, 44.1 | 43.3, 43.8, 43.8 | 43.5, 43.6, 44.6 | 44.9, 43.6, 43.4 |

| `bench` | old | new | with a key, old | with a key, new |
| --- | --- | --- | --- | --- |
| local commit, p50, ms | 0.546, 0.544, 0.620 | 0.635, 0.518, 1.048 | 0.575, –, 0.871 | 0.669, 0.636, 1.130 |
| over plain SQLite's | 1.53, 1.56, 1.52 | 1.56, 1.40, 1.64 | 2.03, –, 2.25 | 1.89, 2.07, 2.17 |
| visible, store, p50, ms | 3.12, 4.91, 3.44 | 4.22, 2.61, 6.04 | 3.41, –, 4.39 | 4.00, 2.94, 7.39 |
| over plain SQLite's | 1.96, 2.12, 1.88 | 2.38, 1.87, 2.32 | 2.55, –, 3.09 | 2.37, 2.47, 3.67 |
| circle, p50, ms | 3.25, 5.36, 3.78 | 4.26, 2.84, 6.04 | 3.61, –, 4.52 | 4.16, 3.04, 7.48 |
| spanning, p50, ms | 3.51, 5.58, 4.03 | 4.52, 3.03, 6.07 | 3.88, –, 4.99 | 4.30, 3.23, 8.34 |
| store, p99, ms | 7.9, 46.8, 10.7 | 19.2, 6.2, 20.7 | 8.6, –, 16.2 | 22.3, 6.2, 22.6 |
| entries applied a second | 8,889; 5,774; 6,985 | 7,486; 10,510; 11,797 | 5,662; –; 3,548 | 6,278; 7,953; 8,467 |
| over plain SQLite's | 0.28, 0.31, 0.32 | 0.37, 0.38, 0.46 | 0.18, –, 0.18 | 0.35, 0.32, 0.30 |
| a device's peak MB | 37, 36, 35 | 40, 39, 39 | 44, –, 45 | 45, 45, 46 |
| overhead up and down, bytes: store; circle | 151, 158; 171, 182 | 154, 158; 174, 182 | 151, 159; 171, 182 | 154, 158; 174, 182 |

| | old | new |
| --- | --- | --- |
| the large circle: visible p50, ms | 127; 14,492; 301 | 37, 27, 20 |
| p99, ms | 582; 20,988; 8,462 | 209, 72, 45 |
| `circlestore sync` of 1 MB at 300 ms, 2 Mbit/s and 3% loss, s | 15.4, 13.2, 11.6 | 7.8, 7.2, 9.0 |
| `curl` of as much, s | 7.3, 5.8, 6.0 | 6.0, 6.0, 5.7 |
| `circlestore sql --wait saved` each second, while that device uploads a checkpoint of 15 MB: the longest, ms | 4,982; 4,984; 4,975 | 73, 40, 121 |
| the median, ms | 17, 23, 17 | 21, 20, 22 |

| the feed, with 8,000 circles | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| rows a second: the first copy into PostgreSQL | 34,501 | 47,905 | 56,318 |
| the first read in Rust | 108,590 | 137,659 | 200,543 |
| changes a second: synced, with no consumer | 41,516 | 50,645 | 58,247 |
| with one | 32,378 | 49,481 | 53,924 |
| printed as JSON | 155,989 | 275,695 | 285,650 |
| read in Rust | 432,001 | 621,145 | 736,193 |
| synced and copied into PostgreSQL | 19,999 | 33,825 | 31,364 |
| from a commit to PostgreSQL, ms: p50; p99; longest | 581; 1,150; 1,159 | 6; 18; 60 | 10; 58; 108 |

## What the runs show

- **Gains outside the old range:** both installs, the hard night, the hard lossy link, the large circle, the upload, the hard peak's processor time, and entries applied over plain SQLite's.
  The supervisor's install took [118 s](realistic-workloads.md#the-first-figures) in one earlier run of the old commit.
- **Fewer bytes did not shorten the ordinary nurse's night.** She downloads 44% less, but her processor time rose from 1.6 s (1.3–1.6) to 2.1 (1.8–2.4).
  Plain SQLite was also slower in those runs, at 1.0 s against 0.7, so the neighbours may be the cause. It needs a run alone, and a profile.
- **The hard join downloads 9% more,** in every run. That was not traced. Its median time rose too, but the ranges overlap.
- **A local commit has not met its ratio.** The old commit shows 1.53 here too. The likely cause is the shared disk, which adds the same wait to both sides.
- **Commit to visible has a worse median,** 4.2 ms against 3.4, and both the best and the worst run. These runs cannot tell the two commits apart.
- **Unchanged:** the wait after 12 minutes, and the bytes at the peak.
