# The baseline

**Commit `b2a6972`** is the first that does the main job and has the benchmark. Nothing had been tuned against the
benchmark before it. Later commits are measured against it with the same command and the same workload file:

```sh
./run bench        # workloads/bench.toml; workloads/README.md defines each figure
```

Three runs of that commit, on a 32-core virtual machine that was also compiling (load average 7 to 15). Each cell is
the median of the three, with their range. Plain SQLite ran the same writes in the same runs, with WAL and
`synchronous = FULL`.

| figure | Circlestore | plain SQLite | ratio, run by run | target |
| --- | --- | --- | --- | --- |
| local one-row commit, p50 | 0.34 ms (0.22–0.36) | 0.23 ms (0.14–0.25) | 1.58, 1.47, 1.47 | 2 or less: **met** |
| the same, p99 | 0.79 ms (0.51–4.4) | 0.52 ms (0.32–4.3) | 1.58, 1.51, 1.02 | |
| commit → visible, store, p50 | 1.9 ms (1.6–2.2) | 0.87 ms (0.80–1.3) | 1.9, 1.7, 2.3 | |
| circle, p50 | 2.0 ms (1.7–2.4) | 0.88 ms (0.82–1.4) | 2.0, 1.7, 2.4 | |
| spanning, p50 | 2.1 ms (1.8–2.5) | 0.93 ms (0.85–1.4) | 2.0, 1.8, 2.5 | |
| store, p99 | 16 ms (8–22) | 2.0 ms (1.9–431) | | |
| circle, p99 | 13 ms (10–21) | 2.3 ms (1.8–436) | | |
| spanning, p99 | 10 ms (10–22) | 1.8 ms (1.7–433) | | |
| entries applied a second | 11,000 (10,200–12,000) | 35,000 (33,600–40,900) | 0.29, 0.31, 0.30 | |
| peak memory of a device catching up | 33 MB | 22 MB | 1.49 | |
| peak memory of the relay | 55 MB | | | |
| overhead of a store write, up and down | 153 and 161 bytes | | | 160 or fewer: **missed** on the way down |
| overhead of a circle write, up and down | 166 and 177 bytes | | | **missed** |

The machine's speed moved by half between runs while the commit's ratio moved by 7%, which is why every figure has plain
SQLite beside it. The 431 ms was one stall of the shared disk that fell in plain SQLite's turn: a p99 from this machine
says little, and the p50 and the ratios are what to compare.

## What the overhead counts

The target does not say what a write's own bytes are. Against the SQL text, or against the values as text, the figure
would look far better, since a UUID takes 17 bytes on the wire and 36 in SQL. We took the strictest meaning that we could
measure: every byte of TCP payload, less the row's change as it is already encoded before sealing. Writes go one at a
time, so each pays for a whole block and its WebSocket frames, and the headline is the worst of the four.
