# One write, against the baseline and the previous version

`circlestore-lab bench --set bench.visible_writes=900` ran alone on 32 AMD EPYC cores, with no key. The two commits of each pair took turns. Each cell has every run, in order.

| figure | 52ec8ed2 | 733b4879 | b2a6972 | da9a3df4 |
| --- | --- | --- | --- | --- |
| local commit, p50, ms | 0.33, 0.36, 0.37, 0.36, 0.36 | 0.36, 0.38, 0.35, 0.44, 0.35 | 0.27, 0.33, 0.29 | 0.38, 0.37, 0.34 |
| over plain SQLite's | 1.81, 1.71, 1.68, 1.72, 1.77 | 1.79, 1.87, 1.87, 1.81, 1.92 | 1.47, 1.34, 1.47 | 1.82, 1.83, 1.88 |
| commit to visible, store, p50, ms | 2.8, 2.6, 2.6, 2.4, 2.7 | 2.2, 2.6, 2.3, 2.6, 3.3 | 1.8, 2.0, 1.7 | 2.8, 2.1, 2.4 |
| over plain SQLite's | 2.3, 2.2, 2.2, 1.9, 2.2 | 1.9, 2.0, 2.0, 2.1, 2.2 | 1.4, 1.6, 1.8 | 2.3, 1.9, 2.5 |
| store, p99, ms | 5.8, 5.7, 4.9, 4.4, 4.8 | 4.1, 5.1, 4.7, 6.4, 7.3 | 34, 33, 35 | 5.4, 3.6, 5.0 |
| circle, p99, ms | 6.0, 4.2, 5.0, 3.9, 4.5 | 4.0, 4.6, 4.3, 5.2, 6.8 | 29, 28, 30 | 4.6, 3.7, 5.2 |
| thousands of entries applied a second | 9.4, 8.5, 9.4, 9.0, 7.3 | 12.3, 11.7, 13.6, 11.8, 12.5 | 10.9, 10.9, 11.3 | 12.9, 14.4, 14.9 |
| a device's peak, MB | 36, 36, 35, 35, 35 | 39, 39, 40, 40, 40 | 31, 31, 31 | 40, 39, 40 |

- **Against 52ec8ed2,** a device applies a third more entries a second. Commit to visible has not measurably changed, and the two worst store p99s are the new commit's. A commit costs about 8% more, by its ratio.
- **Against the baseline,** the p99 is a seventh. The medians are worse: a commit by a quarter, and commit to visible by a third. That was not traced.

These figures are for all changes together.
