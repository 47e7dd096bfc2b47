# The whole size on one machine

**The question.** The runs of 30,000 devices had a store of 52,000 rows. What changes with the design's 2 million?

`./run fleet --relay-cores 3 workloads/W.toml --size full --set people.full=N --set load.seconds=S`, on an idle machine of 32 cores and 24 GB of free disk. The code was 916be4e3, without link-time optimisation. **Each is a single run.**

| | `reconnect`, 18 full devices, 60 s | `churn`, 12 full devices, 120 s |
| --- | --- | --- |
| violations | five full devices complained of a full disk | none |
| visible p99: store, circle, spanning | 69, 67, 72 s | 28, 13, 12 s |
| saved p50; p99 | 52 ms; 70 s | 9 ms; 23 s |
| saved p99 of writes made singly | 6.2 s | 86 ms |
| the generator's late starts, p99 | 32 s | 8.2 s |
| until all are current | 75 s | |
| a full device loads a circle: p50; p99 | | 0.18 s; 13 s |
| the keeper replays the store and publishes it | 176 s | 171 s |
| the slowest first install, with all at once | 183 s | 158 s |

A full device's folder has 800 MB, and a load needs as much again. So that disk holds twelve, and the first run had too many: its waits are of little use.

## What they showed

- **The small store hid the worst waits.** In `churn`, most seconds had a p99 of 20 to 60 ms until the rate of changes rose. Then full devices stalled, and their apps' commits started up to 14 s late.
  A purge rewrote the table of row identities, which had a row for each of the store's. That is the likely cause, and [circles' identities now have their own](following-copies.md).
- **A first install took four times as long** as the 40 s that one phone took at 064a63d9. The rows were less compressible, and twelve devices shared a disk. It was not traced.

## `churn` again, at a494ab02

One run of the same command, on another such machine, had no violation. The generator has changed too, so no change's own gain is known.

| | 916be4e3 | a494ab02 |
| --- | --- | --- |
| visible p99: store, circle, spanning | 28, 13, 12 s | 0.74, 0.62, 0.68 s |
| saved p99 | 23 s | 0.46 s |
| the longest wait | 37 s | 2.0 s |
| a full device loads a circle: p50; p99 | 0.18 s; 13 s | 0.16 s; **35 s** |
| the slowest first install | 158 s | 165 s |

The target for the first is 0.1 s. The slowest loads of a circle have got slower. They and the slowest install [have since been traced](large-stores-and-small-circles.md).

## The other failures, at a494ab02

Each is one run of the same command, with no violation.

| workload | full devices | result |
| --- | --- | --- |
| `reconnect` | 9 | Visible p99 was 1.30, 1.34 and 1.43 s, and saved p99 0.76 s. All were current in 45 s, and the longest wait was 5.3 s. |
| `join-reload` | 9 | Visible p99 was 105, 101 and 116 ms, and saved p99 56 ms. The circle loaded in 11 s. |
| `machine-dies` | 12 | The longest wait was 1.8 s. |
