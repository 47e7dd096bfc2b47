# Earlier measurements, and the causes of their misses

[Performance](../docs/internals/performance.md) has the latest figure of each kind. This page has the comparisons between older commits, and what was found out about each miss.

## What the fixes of bugs cost

7ae252bc is from before the fixes that [the journal](README.md#bugs) lists, and 633ea8af has all but the last few. They ran alternately, three times each, after one untimed run of each.
The machine had 32 idle cores and an ext4 disk. Each cell is the median, with the range. Every run compared 56,775 rows with plain SQLite.

```sh
./run bench --set bench.catch_up_writes=3000 --set bench.visible_writes=1800
```

| | 7ae252bc | 633ea8af |
| --- | --- | --- |
| local commit, p50, ms | 0.344 (0.343–0.422) | 0.374 (0.350–0.393) |
| plain SQLite's, in the same runs | 0.211 (0.208–0.257) | 0.210 (0.204–0.212) |
| the first over the second (target 2) | 1.64 (1.63–1.65) | 1.78 (1.72–1.85) |
| commit → visible, store, p50, ms | 2.69 (2.44–2.77) | 3.17 (3.13–3.35) |
| that over plain SQLite's | 2.04 (1.91–2.09) | 2.25 (2.21–2.41) |
| circle, p50, ms | 2.93 (2.67–3.01) | 3.49 (3.33–3.63) |
| spanning, p50, ms | 3.08 (2.81–3.21) | 3.67 (3.65–3.84) |
| store, p99, ms | 5.5 (4.9–6.3) | 6.9 (6.7–7.3) |
| circle, p99, ms | 5.3 (5.1–6.8) | 6.4 (5.9–8.5) |
| spanning, p99, ms | 6.4 (5.4–6.4) | 7.6 (7.1–8.1) |
| entries applied a second | 8,100 (6,900–9,100) | 5,700 (5,600–5,900) |
| that over plain SQLite's | 0.44 (0.42–0.49) | 0.37 (0.37–0.38) |
| a device's peak memory, MB | 27.5 (27.0–28.4) | 32.2 (31.9–32.9) |
| the relay's peak memory, MB | 46.1 (45.4–46.2) | 50.2 (50.1–50.3) |
| the whole run's processor time, s | 28.2 (27.3–29.7) | 31.4 (30.8–32.8) |
| [overhead](overhead.md) of a store write, up and down, bytes (target 160) | 135 and 142 | 151 and 158 |
| of a circle write | 148 and 158 | **171 and 182** |

- **A local commit is about 8% slower.** The times overlap, but against plain SQLite every newer run is worse than every older one.
- **A write takes nearly a fifth longer to be visible** at the median, and 20 to 25% longer at p99. Against plain SQLite in the same runs, a store write's median is 10% worse.
- **A device applies 30% fewer entries a second,** or 15% fewer against plain SQLite. So the times for [catching up](#a-phone-at-full-size) may now be longer.
- **A circle's write misses the target for overhead in both directions.** It grew by 23 bytes, and a store write by 16.

These costs were not traced to single fixes. One likely part is that [every device now keeps the store's latest writes](bugs/returns-1-unread-store-writes-come-back-out-of-order.md).

## One write, against the baseline

`./run bench` ran at [the baseline](baseline.md) and at 35ef892, alternately, three times each, with no untimed run first. The virtual machine had 32 AMD EPYC cores
and an ext4 disk, and ran nothing else. The folders had no key, and the relay was reached over loopback. Each cell is the median, with the range. Every run compared 70,364 rows with plain SQLite.
A few fixes to sync came after 35ef892. [The next comparison](#against-01f9c3e) includes them.

| | baseline, b2a6972 | 35ef892 |
| --- | --- | --- |
| local commit, p50, ms | 0.360 (0.342–0.376) | 0.316 (0.303–**0.430**) |
| plain SQLite's, in the same runs | 0.250 (0.241–0.263) | 0.187 (0.180–0.255) |
| the first over the second (target 2) | 1.43 (1.42–1.44) | **1.69** (1.68–1.69) |
| local commit, p99, ms | 0.86 (0.77–0.87) | 0.56 (0.49–0.82) |
| commit → visible, store, p50, ms | 2.27 (2.09–2.29) | **2.44** (2.29–2.74) |
| circle, p50, ms | 2.44 (2.24–2.45) | **2.65** (2.51–2.99) |
| spanning, p50, ms | 2.58 (2.37–2.58) | **2.86** (2.69–3.30) |
| store, p99, ms | 12.2 (12.0–14.0) | 5.2 (4.8–6.0) |
| circle, p99, ms | 13.5 (11.9–13.8) | 5.9 (4.7–6.3) |
| spanning, p99, ms | 13.0 (12.6–13.3) | 5.4 (5.2–5.5) |
| entries applied a second | 9,400 (8,800–10,000) | **8,600** (7,500–9,800) |
| plain SQLite's, in the same runs | 26,700 (24,100–31,300) | 26,800 (23,500–26,900) |
| a device's peak memory, MB | 31.2 (30.6–31.5) | **32.8** (32.6–33.0) |
| the relay's peak memory, MB | 53.6 (51.6–54.0) | **73.6** (73.4–74.3) |
| the whole run's processor time, s | 73 (73–81) | 47 (44–52) |
| [overhead](overhead.md) of a store write, up and down, bytes (target 160) | 153 and 161 | 135 and 142 |
| of a circle write, with no checkpoint being published | 166 and 177 | 151 and **162** |

The visible p99 is less than half of the baseline's. What got worse is in bold.

- **A local commit is 18% slower when measured against plain SQLite.** Its lower median is no gain, since plain SQLite was also quicker in those two runs.
- A write takes 8 to 11% longer to be visible at the median. Applying entries is 9% slower, though the ranges overlap.
- The relay's memory is 37% higher. Its memory for recent writes grew from 16 to 24 MiB, which explains part of that.
- **A circle's write misses the target for overhead by 2 to 3 bytes** on the way down.

The whole run's time includes the benchmark's own program, which changed too.

### Against 01f9c3e

01f9c3e and 05c5e6c ran alternately, four times each, under the same conditions and with identical workload files. Two stages were shortened, so only the local commit and the
overhead can be compared with the table above. Every run compared 56,775 rows with plain SQLite. Each cell has all four runs, in order.

```sh
./run bench --set bench.catch_up_writes=3000 --set bench.visible_writes=1800
```

| | 01f9c3e | 05c5e6c |
| --- | --- | --- |
| local commit, p50, ms | 0.315, 0.281, 0.354, 0.337 | 0.304, 0.306, 0.349, 0.368 |
| plain SQLite's, in the same runs | 0.219, 0.186, 0.237, 0.224 | 0.179, 0.180, 0.217, 0.230 |
| the first over the second | 1.44, 1.51, 1.49, 1.50 | **1.70, 1.70, 1.61, 1.60** |
| local commit, p99, ms | 0.67, 0.48, 0.67, 0.68 | 0.53, 0.58, 0.66, 0.65 |
| commit → visible, store, p50, ms | 2.18, 2.27, 2.16, 2.66 | **2.36, 2.59, 2.46, 2.66** |
| circle, p50, ms | 2.33, 2.49, 2.31, 2.86 | **2.62, 2.78, 2.68, 2.91** |
| spanning, p50, ms | 2.46, 2.61, 2.46, 3.03 | **2.81, 3.00, 2.93, 3.15** |
| store, p99, ms | 9.5, 20.4, 21.0, 24.6 | 5.5, 5.6, 4.4, 6.3 |
| circle, p99, ms | 9.2, 14.0, 14.7, 15.7 | 5.2, 4.4, 5.9, 6.3 |
| spanning, p99, ms | 7.6, 10.5, 9.8, 12.1 | 4.7, 6.3, 4.5, 6.1 |
| entries applied a second | 7,900, 9,700, 7,200, 7,700 | 8,000, 6,300, 7,800, 7,100 |
| a device's peak memory, MB | 27.6, 27.5, 27.6, 26.9 | **29.2, 30.2, 29.0, 29.9** |
| the relay's peak memory, MB | 49.7, 49.2, 48.9, 48.4 | 48.4, 48.7, 49.3, 47.6 |
| overhead of a circle write, up and down, bytes | 149 and 158 | **152 and 163** |

**A local commit is slower than it was.** The medians are level, at 0.326 and 0.328 ms, but the machine's speed moved between runs. Against plain SQLite it is 10% slower, and by that measure every
newer run is worse than every older one. Seven earlier runs of each, at f32f8eb, gave 0.363 ms (0.341–0.395) and 0.385 ms (0.360–0.422), which is 6% slower, or 9% against plain SQLite.
The visible median is 13 to 17% higher, with ranges that overlap, and the visible p99 is much lower. Why the median and the overhead rose was not traced.

A commit still syncs once, and no single cause was found. These costs are new. The older commit was not profiled beside them, so they may not be the whole difference.

- The benchmark's tables have a rowid beside their key, so an insert writes one more b-tree, and each commit looks the row's rowid up twice.
- Incremental vacuuming keeps a map of the file's pages. At 6c3ca22 that was about 0.2 of the 4.9 pages that a commit wrote on average.
- Telling other processes of the commit, and encrypting the write's id, each take about 1% of its processor time.

Most of the gap to plain SQLite is in the design: the app's statements run and are taken back, their net changes are applied again, and the write is stored in the outbox.
[The journal](phone-costs.md) has what else was tried.

## A phone at full size

These figures are from [`./run phone --size full`](../workloads/README.md) at f32f8eb: 2 million rows and a million writes a day, in an encrypted folder on a virtual disk. The link is TLS over
real TCP (BBR) at 70 ms, 18 Mbit/s and 0.3% loss. The floor is the longer of a bare download and plain SQLite making the net changes. Every phone ended with plain SQLite's rows.

**Each is a single run**, except that one of 12 minutes is the median of three. The machine had 32 cores and no other user. Most cases ran one at a time, while a store was built
in memory on a few other cores. Those marked † ran up to seven at a time, and shared the disk. Misses are in bold.

| opened after | seconds | bare download | plain SQLite | against the target | downloaded | written | processor | peak memory (128) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12 minutes | 1.38 | 0.66 s | 0.59 s | **over 0.9 s** | 0.69 MB | 3.6 MB | 0.9 s | 68 MB |
| 12 minutes, cold | 2.02 | 0.72 s | 1.44 s | **over 2 s** | 0.69 MB | 3.6 MB | 1.4 s | 68 MB |
| 12 minutes, over a round trip of 850 ms † | 17.1 | 6.8 s | 0.37 s | connected at the first try | 0.69 MB | 3.6 MB | 0.8 s | 68 MB |
| 11 hours | 16.3 | 13.1 s | 7.8 s | 1.25 times the floor (1.3) | 27 MB | 162 MB | 16 s | 93 MB |
| 11 hours, cold † | 17.5 | 13.1 s | 18.2 s | 0.96 times the floor | 27 MB | 162 MB | 17 s | 92 MB |
| 70 hours † | 75.6 | 59.6 s | 33 s | 1.27 times the floor | 125 MB | 743 MB | 51 s | 94 MB |
| 70 hours, cold † | 73.0 | 59.6 s | 35 s | 1.23 times the floor | 125 MB | 738 MB | 52 s | 92 MB |
| 70 hours, killed every 20 s † | 79.7 | | | 1.05 times the unbroken time (1.3), and 1.00 times its bytes (1.1) | 125 MB | 766 MB | 58 s | 100 MB |
| 11 hours of [`bulk.toml`](../workloads/bulk.toml) † | 44.5 | 27.2 s | 23 s | **1.64 times the floor** | 57 MB | 467 MB | 42 s | 111 MB |
| 70 hours of `bulk.toml` † | 219 | 150 s | 112 s | **1.46 times the floor** | 315 MB | 2.3 GB | 154 s | 128 MB |

| while the app writes | seconds | against the target | commits' p99 (50 ms) | longest commit (250 ms) | peak memory (128) |
| --- | --- | --- | --- | --- | --- |
| 11 hours, with a write every 5 s | 16.7 | 1.03 times the idle time (1.2); the same bytes | 4.8 | 4.8 | 105 MB |
| 11 hours, with five writes a second | 16.2 | 1.00 times the idle time; the same bytes | **66** | 66 | 109 MB |
| joining 200,000 rows | 4.4 | 2.35 times plain SQLite (3); no checkpoint uploaded | 39 | 84 | 93 MB |
| the same, for a supervisor in 2,000 circles | 4.0 | 2.16 times plain SQLite | 20 | 101 | 124 MB |
| leaving them | 15.8 | | 7 | 135 | 100 MB |
| the same, for the supervisor | 22.7 | | 18 | **828** | **189 MB** |

| other cases | result | target |
| --- | --- | --- |
| a queued clock-in, 11 hours behind | saved after 0.58 s | 1 s |
| the same, where the app has chosen the note's key | saved after **16.7 s** | 1 s |
| sending a queue of 100,000 rows; of a million † | 1.9 s; 21.5 s, which is 0.5 and 0.76 times plain SQLite's inserts | 5 times |
| joining by replay of a million entries, on four cores † | **115 s**, and 125 MB of memory | 33.5 s |
| written in a day, with its merges, from 8 syncs and 20 s on screen † | 820 MB. [A whole day](page-differences.md) was 0.88 GB, and 13 GB without a key. | 1 GB |

Joins, queues and the replay ran on a link with no delay. During a join or a leave the app commits every 20 ms. A first install, at an earlier commit, took 149 s for 219 MB.

## Why a phone missed its targets

These are about [the figures of f32f8eb](#a-phone-at-full-size). The timelines below are from a traced build of slightly earlier code, on a machine of the same kind. The causes of the misses:

- **12 minutes.** TCP, TLS, the WebSocket upgrade and the greeting take four round trips, where the bare download needs one. That alone makes 0.87 s of the 0.9.
  In a trace the offer came at 0.31 s and the last of the load's bytes at 0.86 s. The store's rows were written by 1.09 s, and the circles' by 1.23 s. Checkpoints are merged, so no row can be written
  until a whole chunk of each is there, and a short absence has only a few chunks.
- **Cold.** The load waits for about 3,500 reads of the disk, one at a time. Plain SQLite needs 1.44 s for its own.
- **`bulk.toml`.** The load used 42 s of processor in its 44.5 s, against a download of 27 s. Nearly all of that work is on one thread. It was not profiled.
  In the usual mix, a third of that thread's time went into rebuilding pages of the page file.
- **Five writes a second.** There were about 80 commits, so the p99 is the longest one. It was not traced.
- **The supervisor's leave.** The switch holds the write lock while it puts back each write that the app made during the load. In a trace that took 200 ms for 776 writes, and the longest commit was
  257 ms, with 128 MB of memory. **Why this run had 828 ms and 189 MB is not known.**
- **The replay.** In a trace of 104 s, the download and the signatures took 17 s, folding 79 s, and shrinking and merging the file 8 s. Folding changes 70 MB of rows at random through a cache of 30 MB. In a profile, rebuilding pages and
  taking their differences were half of its time. A circle that fits in the cache still took 22 µs an entry to fold, on one thread.
- **A clock-in under the app's own key** needs a guard. That [fails if the circle has had a write which does more than insert](summaries.md), and the write then waits for the load.
  The nurse's circle is the busiest, and its notes are often amended, so that is the likely cause. It was not traced.

## The fleet on separate machines

Each row is `workloads/NAME.toml` at full size: 2 million rows, 8,000 circles, 400 writes a second and 30,000 devices, 300 of them full and on disk. All used TLS, the
clustered engine and default settings. **Each is a single run of 35 to 90 s**, which is shorter than the files say. No run that finished had a violation. [Fleet](../workloads/README.md) explains the figures.

The code was bb502f5 with [five later changes](#the-fleet-on-200-machines), on 200 virtual machines. Three of four cores ran etcd and PostgreSQL, and 20 of three cores
a relay each. 166 of one core ran 180 devices each, and the rest built the stores. The round trip of about 2 ms is not subtracted from any wait.
One core was too little for a machine whose full device had much to do, so **the slowest waits are partly the generator's.**

As a control, with no product in it, the same traffic was 16 ms late at p99 for 6,640 connections (332 MB a second), and 106 ms for 29,880 (1.5 GB a second). Those are the
median machine's figures, and the worst one's were 24 and 866 ms. Nothing was lost. The stores were being built meanwhile.

Misses are in bold, and targets in brackets. A p99 is between current apps. The visible p99 is the worse of those on full and on light devices, and it was always the full ones'.

| workload | visible p99: store, circle, spanning | the same on light devices | saved p99 | connections lost (0) | its own targets |
| --- | --- | --- | --- | --- | --- |
| `one-in-five`, with 500 changes of members an hour | **111, 109, 109 ms** (100, 50, 100) | 84, **73**, 82 | **90 ms** (50) | 0 | |
| `peak`, all on screen | 289, 291, 291 ms | 249, 209, 252 | 259 ms | 0 | At most 1.1 times the next row (1.5). That is the only pace that was set by hand, so a better one may exist. |
| the same with `--blocks-per-second 25000` | 262, 271, 281 ms | 235, 205, 254 | 273 ms | 0 | |
| `slow-links`, the other devices | **252, 92, 251 ms** | | **78 ms** | 0 | Behind the links, saving took **5.1 s** at p99 (1), and a device was up to **55 s** behind (30). |
| `burst` | | | 262 ms | 0 | Single writes took **3.07 s** at most (3), and 193 ms at p99. The longest wait (13 s) was 11 s on a light device, and **26 s** on a full one. |
| `machine-dies` | | | | | **The longest stall (3 s) was not measured.** A machine with devices was lost too, which ended the run without a report. |
| `churn`, 25,000 changes an hour | **303, 549, 570 ms** | **153, 441, 363** | **254 ms** | 0 | 384 changes opened 136 epochs, and light devices lost 80 races to an old key. |
| `join-reload`, of 200,000 rows and a million entries | **177 ms, 2.9 s, 171 ms** | 94, **86**, 87 | **118 ms** | 0 | The full device had the circle in 9.4 s. Its 47 other writes meanwhile were all saved, within 0.5 s. |
| `reconnect`, with 2,000 users revoked | **14.8, 14.2, 14.3 s** (1) | **1.04**, 0.68, 0.99 s | **1.3 s** (1) | 0 | Of 9,983 devices, half were current in 24 s, 99% in 48 s, and the last in **61.6 s** (60). The log had no delete that an app had not committed. |

With one app in five on screen, a p99 covers 20% of all pairs of a write and a reader, and in `reconnect` 8%. The medians of `one-in-five` were 32 ms to be visible and 22 ms to be saved.
A device on screen was sent 52 kB a second, and one in a pocket 1.1 kB. **The generator was too late**, at a p99 of 28 to 42 ms (20), in `peak`, `burst` and `reconnect`.

## The fleet on 200 machines

This is about [the table of those runs](#the-fleet-on-separate-machines).

There were 200 virtual machines. Three of four cores ran etcd and PostgreSQL, and 20 of three cores ran a relay each. 166 of one core ran 180 devices each, one or two of them full, and 11 of four cores built the stores, one of which took
the same share in each run. The relays also held the other runs' idle stores. The round trip of about 2 ms is not subtracted from any wait.

The code was bb502f5 with the changes of 5bf77b5, c5e64d1, d2e4626 and 396839c, and for all but `burst` and `slow-links` that of f021406. It has none of the other changes since.

### Why the misses

One core was too little for a machine that had 180 devices and its own network to serve, once a full device on it had much to do. So these figures are partly the generator's.

- **`one-in-five`.** Light devices on screen saved in 64 ms at p99, and full ones in 159. The devices' machines were half busy at the median and 90% at most, and the hosts took up to 28% of one and 36% of a relay's. The same design met all four targets on [quieter machines of four cores](#before-on-63-machines).
- **`reconnect`.** Two thirds of the saves that took over a second came from ten of the 167 machines, and nine of those were 90 to 99% busy, with 15 to 20% taken by their hosts. The slowest full
  devices were on the same machines, most beside a second full device that was catching up. 28 of the 48 on screen got 99% of the writes within 1 s of their being saved. All 16 devices that took over 50 s to be current were full ones.
  A sampled relay was at most 70% busy. [The journal](two-hundred-machines.md) has what the relays did wrong before.
- **`burst`.** 63 of the 79 full devices on screen had the burst 15 s after it began. 11 of the other 16 shared their one core with a second such device, and all were on machines that were 75 to 98% busy. Three writes of
  52,924 took over 2.5 s to be saved. One guard failed, one write waited behind it, and the single write was a full device's.
- **`machine-dies`** left only the relays' counters, second by second. The sequencer's machine was destroyed, and 20 s later that of etcd's leader. The first cut the bytes sent to devices to a quarter for one second, and about 300 devices, the dead
  relay's share of those on screen, had connected elsewhere 2 s later. The second cut the writes saved to 284 for one second. Neither says how long the unluckiest write waited. That was **3.1 s** at a tenth of the size, at a18e313.
- **`churn`.** 1.1% of the light devices' writes waited for their circle's next epoch, which the first writer after a removal opens. That took 172 ms at the median in the ten busiest circles, and 60 ms in
  the others, so it alone misses the target. Their other writes from the screen took 79 ms at p99. Half of this workload's writes come from full devices, whose p99 was 291 ms. The host took 35% of one engine machine's time.
  A remover could open the epoch herself, as she does for the store. That is not built.
- **`join-reload`.** The join did not slow the light devices' saving: 69 ms at p99 before it, and 65 after. The 2.9 s came from one other full device, whose writes all took that long from the 31st second on, and
  many of which were to the largest circle. A relay logged that it began to throttle a user in that second. The likely cause is that the device was uploading that circle's checkpoint, since uploads count against a user's
  rate and her writes queue behind them. That was not confirmed, and is not mended.
- **`slow-links`.** The links were 96% full, so a device could not catch up faster than it did. Of 91 guarded writes behind them, two took over 4 s: 13 and 33 s. The second was sealed after its circle's key had changed, so its
  guard had to wait for the device to read that far. Writes from pockets took 2.5 s at the median, and those from the screen 1.5 s at p99. 2732434 came later. With 2,000 devices on one machine it cut the p99 from a pocket from 5.0 to
  0.7 s, and from the screen from 1.6 to **1.15 s**. One failed guard, and the writes behind it, still made the p99 of all **9 s** there. Why the other devices' store writes were slower than in `one-in-five` was not traced.

### Before, on 63 machines

These are single runs at a18e313, before guards had [summaries](summaries.md). There were 14 relays, and the devices had 46 machines of four cores. The hosts took under 10% of most machines' time.

| workload | visible p99: store, circle, spanning | saved p99 | connections lost | |
| --- | --- | --- | --- | --- |
| `one-in-five` | 57, 49, 87 ms | 48 ms | 0 | |
| `reconnect` | 4.9, 3.8, 6.5 s | 3.9 s | 16 | All were current in 38 s. |
| `burst`, with 150,000 rows | 11, 20, 17 s, over all open apps | | 0 | Single writes took 6.8 s at most, and the longest wait was 19.9 s. |

[The journal](two-hundred-machines.md#earlier-runs) has the smaller runs of that commit, and the runs on 90 machines before it.

## The fleet on one quiet machine

32 cores that ran nothing else, over loopback: 30,000 devices, 18 of them full, 52,000 rows, 35 s. The two commits ran alternately, three
times each, and each cell has all three runs. There was no violation. The host was busy during the older commit's third run. The baseline commit has no cluster, and 7b1b87a
[could not reliably connect this many](connection-storms.md).

```sh
./run fleet --relay-cores 2 workloads/peak.toml --size full --set people.full=18 --set load.seconds=35 \
  --set data.tables.visit.rows=40000 --set data.tables.patient.rows=10000 --set data.tables.task.rows=2000
```

| three relays of two cores: 5,000 devices a core | target | 8e0e2db | 112707c |
| --- | --- | --- | --- |
| visible p99, store | 100 ms | 368, 296, 764 | **182, 165, 188** |
| visible p99, spanning | 100 ms | 370, 298, 799 | **182, 166, 192** |
| visible p50, store | | 138, 108, 215 | 73, 76, 79 |
| saved p99 | 50 ms | 195, 51, 604 | 26, 23, 27 |
| verdict p99 | 100 ms | 167, 62, 688 | 31, 30, 35 |
| relay memory for each connection | 64 kB | 19, 19, 20 | 21, 21, 21 |

| of four cores, with `--relay-flag --blocks-per-second=200000 --kill-at 22` | target | 8e0e2db | ed125c0 |
| --- | --- | --- | --- |
| the longest wait, when the sequencer, etcd's leader and the primary die together and 10,000 devices move | 3 s | 2.1, 2.1, 1.6 | 2.3, 2.0, 1.7 |

## What limits it

- **Saving.** A write crosses the network eight times before it is saved, which is three quarters of the median wait above. With 43% of its processor
  time taken from etcd's leader, a third of the fleet saved in 101 ms at p99, and otherwise in 31.
- **A guard that fails.** Its write waits until the device has read what it failed on, and the device's later writes wait behind it. [The guide](../docs/guide/writes.md#writes-that-need-not-wait) says when that happens.
- **One relay core for 5,000 devices on screen.** `one-machine` ran twice for 20 s on an idle machine of four cores, with the code of [the runs above](#the-fleet-on-separate-machines). The p99 for store writes was **147 and 172 ms** (100), and for circle
  writes 23 and **27 ms** (25). The relay's thread was full, and the median of 50 to 54 ms means that a round took about 100. To give each of 5,000 plain TCP sockets ten blocks a second took the control about 0.6 of a core there,
  nearly all in the kernel. That leaves too little for TLS, the writes and the circles' readers. An earlier profile also put 64% of the thread's time in the kernel.
- **Bytes.** Every store write goes to every device on screen, and more than half of it is signature and header. The mass reconnect took 107 GB.
- **Loopback.** A loop that writes to loopback sockets takes 13 to 15 µs for each, but about 60% of that is the reader's work and waking it, which on
  loopback falls to the sender. An earlier experiment gave 5.5 µs for the sender alone. So figures from one machine understate what a relay's core
  can serve. [The journal](flow-control.md) has the latest of those.
- **A full device's disk.** It writes about 10 MB a second at the peak, mostly the app's own pages ([journal](live-cost.md)).
  A phone has its flash to itself, but that is a great deal of wear: 13 GB a day without a key.
  [A folder with a key](page-differences.md) writes 0.9 GB.

## Ten times the fleet, on paper

300,000 devices and 4,000 writes a second, half to the store. None of this is measured.

| | today | ten times |
| --- | --- | --- |
| socket writes a second, at 14 blocks for each device | 420,000, on 6 cores | 4.2 million, each ten times as large: about 140 cores, at 15 µs and 0.5 ns a byte |
| bytes to devices, at about 220 for a store or spanning write | 13 Gbit/s | 1.3 Tbit/s, and 530 kB/s to each phone |
| a device's verifying and folding, at 110 µs a write | 2% of a core | 22% |
| the sequencer | 400 a second | 4,000, a fifth of what it has done |
| a new store key, at 0.1 ms and 100 bytes a wrap | 3 s of processor time, 3 MB | 30 s and 30 MB, more than a message may hold |

Relays can be added. But traffic grows with devices times writes, and a store's key with devices, so ten times the fleet needs
most rows moved from the store into circles, or several stores. More machines alone would not do it.

## Fault trials on separate machines

These are of format 5, on two groups of four virtual machines with 8 cores each and TLS throughout. Four clusters shared each group's three servers. The hosts took back 0.5 to 4% of a server's
processor time at the median, and 45% in the worst ten seconds. Each figure is one run, by the commands [in the manual](../docs/internals/reliability.md#running-the-trials).

| what ran | passed | writes saved | lost | five promises broken |
| --- | --- | --- | --- | --- |
| the matrix: every scenario but those below | 49 of 49 | 274,427 | 0 | 0 |
| `overload`, `disk-full`, `clocks-skewed` | 3 of 3 | 74,870 | 0 | 0 |
| real power loss on one machine and then on all, a slow disk and a mute machine, under three clusters | 3 of 3 | 83,858 | 0 | 0 |
| on one machine: `power-lost-on-one`, `power-lost-on-all`, `disk-slow`, `rolling-upgrade-and-renewal` | 4 of 4 | 26,943 | 0 | 0 |

### Stalls

The longest that any one write waited to be saved or delivered, in seconds. *Deaf* and *mute* are cuts in one direction.

| | killed | paused | cut off | deaf | mute |
| --- | --- | --- | --- | --- | --- |
| the sequencer | 0.9 | 2.1 | 2.2 | 2.1 | 2.0 |
| another relay | 0.1 | 2.1 | 2.1 | 2.2 | 2.2 |
| etcd's leader | 0.6 | 0.5 | 0.5 | 1.1 | 1.0 |
| the PostgreSQL primary | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| the sequencer's machine | 0.9 | 2.0 | 2.1 | 2.0 | 2.0 |
| the machine of etcd's leader | 1.3 | 2.0 | 2.2 | 2.1 | 2.0 |

| scenario | stall | |
| --- | --- | --- |
| a leader comes back with an old or empty disk: etcd, PostgreSQL, the sequencer | 0.7, 0.1, 0.8 | |
| such a disk, a node that lags, and the leader lost: etcd, PostgreSQL | 12.3, 0.2 | etcd has no quorum for 7 s |
| bits flipped under etcd's leader, under the primary | 0.7, 0.1 | |
| in a takeover a second relay is killed, or etcd's leader paused | 1.7, 1.2 | |
| a second machine is killed during recovery | 1.5 | |
| a rolling restart | 0.2 | |
| a full disk | 0.6 | on the machine of etcd's leader |
| skewed clocks | 0.9 | two days ahead and behind, then the sequencer's machine is killed |
| no quorum; all killed | 9.9, 9.3 | for 8 s; for 4 s |
| one machine loses power | 2.0 | the worst second's p99 to be saved |
| all three lose power | 11.4 | they start again 3 s after the cut |
| a disk held to 20 operations a second, then a mute machine | 0.1, 2.2 | the worst second's p99; that disk may have held no leader |
| overload | 20.6 | 60,000 writes in one second, then the sequencer is killed. No relay had over 99 MB |
| no archive | 42.6 | waits at the bound, then for etcd's compaction |

**Stalls of under 3 s need free processors.** On a machine whose other work made an ordinary write take 100 ms or more, writes
stalled for 3 to 15 s after single faults. That is why the test command prints stalls and asserts none.

### Speed

With one cluster on a group. The hosts took back up to 8% of a server's time at the median, and 23% in the run at 20,000.

| | target | measured |
| --- | --- | --- |
| commit → saved at 400 writes a second, for 30 s | p99 of 50 ms | p99 24 ms, median 11 ms |
| signed writes through the sequencer, for 15 s, with 21,000 offered | 20,000 a second | 20,919 a second, with a p99 of 93 ms |
| the same with 20,000 offered | | 19,932 a second, with a p99 of 104 ms |
| stall when one process or machine fails | 3 s | at most 2.2 s |

The three runs saved 625,897 writes with no violation, and no relay had over 165 MB. **It takes the cores:** on servers of 4, whose hosts took
back up to 38%, both targets were missed, with 61 ms and 15,291 a second.

**The archive is slow for a reader in many circles.** Reading the heavy runs' logs back, as a member of 50, went at 13,000 entries a
second and took 24 of the 37 s that the timetable allows. [The journal](fault-trials.md#the-timetable-that-overran) has the cause, which is not mended.

### Under systemd

All nine nodes ran from the unit file under systemd 257, in one Debian 13 container, set up as [operations](../docs/operating/cluster.md) says. A device
wrote after a restart of each machine's three in turn, after SIGKILL to three, and after all were stopped and started. A second device
then read every row. That was done once, by hand.
