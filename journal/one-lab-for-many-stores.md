# One lab for one store and for thousands

**Problem.** The lab had two generators. `run` checked all five promises, for one store. `stores` ran thousands, with no circles, TLS, rows, absences or
revocations, and with a checker of its own. Neither could run 600,000 devices in 5,000 stores, since a process may hold only 20,000 files.

## What was chosen

Only the chosen designs were built, so the reasons against the others are arguments and not measurements.

| question | chosen | the alternative, and why not |
| --- | --- | --- |
| which generator stays | The fleet's. Each store goes through its stages on a thread that mostly sleeps. | Adding circles to the other. That would be a second copy of the light device and of the checker. |
| threads for devices | Quiet stores share them, and a busy store has its own. | Three for each store. Their runtimes would take thousands of files in each process. |
| keeping machines in step | One start time, and files that are merged. Only a largest store that spans machines uses a connection. | One coordinator for all. Losing any generator's machine would then lose every verdict. |
| keeping a founded cluster | Save the founder once, before any row, and read the rest from the log in each run. | Saving the state after each run, which a run that collapses never reaches. |
| the end of a run | Stores take turns to open all their apps. | All at once, as in one store. Heartbeats to five times the devices would then be the peak. |
| the control | A timer on each thread of devices, which waits for the thread as a message does. | Processor time alone, which hides a thread that is blocked for a moment. |

Invitations used to wait for each other's receipts. The founder is then the only writer, so it now predicts their positions and sends them together.
A write to circles is now opened once in a thread, and each further reader only compares its bytes and keys. Neither gain was measured alone.

## Figures

`./run stores --relays N --size quarter --keep DIR`: 150,000 devices in 5,000 stores, 34,500 of them on screen, 40 full, and 16,250 in the largest store. There are 750 writes a
second, and one relay is killed. Everything shares 32 EPYC cores, and the build has no link-time optimisation. The runs with nine relays had the outgoing ports 23,000 to 65,535.
"Limits" are [those on a relay's connections](../crates/circlestore-relay/src/server/capacity.rs). **These are single runs.** In each, all 5,000 stores were checked, with no violation.

| | 12 relays, no limits | 9, limits | 9, no limits | 9, limits |
| --- | --- | --- | --- | --- |
| the stores | new | new | kept | kept |
| founding or reading them; connecting; checking, s | 190; 38; 41 | 172; 47; 41 | 29; 38; 26 | 30; 36; 24 |
| steady: saved p50 / p99, ms | 7 / 84 | 16 / 244 | 7 / 67 | 7 / 60 |
| steady: visible p50 / p99, ms | 20 / 120 | 62 / 541 | 16 / 152 | 16 / 112 |
| after the kill: saved p99; visible p99, ms | 400; 537 | 963; 1,721 | 332; 475 | 261; 262 |
| the longest wait in any store, s | 1.8 | 4.5 | 3.6 | 1.6 |
| steady cores: relays, etcd, PostgreSQL | 10.9, 4.5, 1.6 | 9.1, 3.7, 1.5 | 10.0, 4.3, 1.3 | 9.9, 4.2, 1.3 |
| steady cores: generators | 4.8 | 4.7 | 4.9 | 5.1 |
| the control: thread delay p99; late start p99, ms | 6; 12 | 8; 23 | 4; 9 | 4; 7 |

In the second run the virtual machine's cores waited 703 s for their host, against 3 to 55 s in the others, so its waits say little.

- **The generators are not the limit.** Their threads' delay is 2 to 5% of the visible p99. Late starts missed their target of 10 ms in both runs on new stores.
- **Saved p99 misses 50 ms in every run,** at a quarter of the vendor's size.
- **The cascade did not recur without the limits.** About 2% of these apps are closed, so each survivor needed some 18,400 connections, and 18,750 had caused it. Both sides also had
  the smaller pools for PostgreSQL. So these runs show that the limits do no harm, and not that they help.

## What went wrong

- On a store that had been used, two users' links could not be made side by side: one was refused as stale. They are now made in turn.
- A new keeper publishes nothing if the store has a checkpoint, and the run waited for it.
- Issuing identities for further relays into a running cluster's folder gave PostgreSQL's files to root, and it stopped. They are issued apart.

**Not run:** the full size, a store of 65,000 devices, the `burst` and `vendor` sizes, and shards on separate machines. A test runs four shards on one machine.
