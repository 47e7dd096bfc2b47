# Realistic workloads

## The problem

The lab's phone was unlike a nurse's in three ways, and each would steer work on speed wrongly.

- **Values were random,** so no format could gain from the repetition in a real schedule.
- **One key signed everything,** which hid what authors cost in checking signatures and in checkpoints.
- **The nurse was in the busiest circles,** and read a sixth of all writes to circles.

Four waits had no case at all: a supervisor's install, the first joiner, a lossy link, and an app on screen at the peak.

## The decisions

| question | chosen | why not the other |
| --- | --- | --- |
| the old workloads | They stay, as the hard case. | The fault trials and all older figures rest on them. With `bulk.toml`, 52ec8ed2's lab and this one ended with the same 9,615 rows. |
| drawing a schedule | From the write's serial alone. Each write has one patient's week at one time of day to itself. | A generator that remembers bookings cannot be shared by a fleet's processes. Random slots would book carers twice, and a local commit would then fail. |
| notes | 6,000 words with Zipf's frequencies. | A few templates would compress far better than prose. |
| many authors | Each signs with an enrolled device, and connects for its own writes, 512 writes at a time. Plain SQLite is given them in the log's order. | Thousands of open sessions would each be sent every write. |
| the ordinary nurse | Eight circles, each the median of an eighth of the ranking. | Eight random circles make the result depend on whether the seed draws a busy one. |
| the first joiner | A store of its own, written by one real device. | The shared store has two publishers, who have vouched for everything. |
| an older commit | `lend` copies the lab's generator and cases into its checkout. | The lab links the library, so one program cannot measure two commits. |

The other options were reasoned about, and not built. On 30 kB, zlib shrinks the old notes 1.64 times, the new ones 2.27 times, and the prose of this project's guides 2.63 times.

## The first figures

52ec8ed2 and format 7, as it was when this page was added, ran alternately on 32 AMD EPYC cores, three times each. The store had 50,000 rows. The two workloads ran side by side, and nothing else did.
Each cell is the median, with the range. Every phone ended with plain SQLite's rows. **Neither `--size night` nor `--size full` has been run with the new workloads.**

```sh
./run phone workloads/realistic.toml --set phone.day_seconds_on_screen=5 --cases hours,install,peak
```

| | hard, 52ec8ed2 | hard, format 7 | realistic, 52ec8ed2 | realistic, format 7 |
| --- | --- | --- | --- | --- |
| keys that sign a night's writes | 1 | 1 | 2,460 | 2,460 |
| the nurse's share of the writes to circles | 16.6% | 16.6% | 0.54% | 0.54% |
| 11 hours, s | 1.32 (1.27–1.40) | 1.24 (1.23–1.25) | 1.11 (1.10–1.20) | 0.99 (0.98–1.00) |
| 11 hours, MB down | 0.81 | 0.85 | 0.50 | 0.43 |
| 11 hours, MB written | 3.8 | 3.2 | 11.5 | 2.2 |
| first install, s | 7.15 (7.06–7.38) | 7.20 (7.18–7.25) | 5.32 (5.31–5.45) | 5.29 (5.13–5.29) |
| first install, MB down | 6.5 | 6.6 | 4.8 | 4.7 |
| at the peak, kB a second | 68 | 68 | 55 | 55 |
| at the peak, µs a write | 379 (377–429) | 323 (309–326) | 356 (350–394) | 323 (303–352) |
| building the store, once, s | 42 | 43 | 93 | 94 |

These are single runs of the realistic workload, which shared the machine with each other and with those builds.

| | 52ec8ed2 | format 7 | floor |
| --- | --- | --- | --- |
| a supervisor's install in 1,000 circles, over the mobile link | 118 s | 138 s | 5.8 s |
| the first to join a circle of 20,000 rows and 100,000 writes | 6.7 s, 46.6 MB | 5.6 s, 46.6 MB | 0.11 s |
| the second | 0.35 s, 2.1 MB | 0.39 s, 2.1 MB | 0.11 s |
| the first to join a store of that size | 6.7 s, 20.6 MB | 4.7 s, 20.5 MB | 0.14–0.17 s |
| the second | 6.2 s, 20.6 MB | 4.6 s, 20.6 MB | 0.11–0.14 s |

With default options that store has no keeper, and its second joiner downloads as much as its first.

## What failed, and what still misleads

- **`./run storage` did not finish, at 52ec8ed2 either.** Its phones opened new epochs as they were installed, and the founder went on sealing with the old ones. It now reads the rosters first. No test runs it.
- A million writes a day book several visits a day for each patient, which is more than an agency has. Updates fall only on the rows that the store starts with.
- Many authors are enrolled once and never leave, and no two of their writes compete for a unique value.
- `./run bench` still has one writer. Only the phone's cases show what many keys cost.
