# Where the time goes

This is the table to choose speed work by. Make it again after each big change, and put the new one above the old.

## At 064a63d9

**Size.** 30,000 devices, 8,000 circles and 400 writes a second, over TLS, on one idle machine with 32 cores of an AMD EPYC. Three relays have three cores each. The engines and the
generator share the other 23. This is below the full size in two ways: the store has 52,000 rows and not 2 million, and only 18 devices run the whole library. Building 2 million rows
takes about 15 minutes, and no run on the idle machine could last longer than that. Loopback has no delay and no limit but the processor.

```sh
workloads/time_spent.py --relay-cores 3 workloads/W.toml --size full --set people.full=18 --set load.seconds=S \
  --set data.tables.visit.rows=40000 --set data.tables.patient.rows=10000 --set data.tables.task.rows=2000
```

`W` and `S` are `one-in-five` and 40, or `reconnect` and 60. The two ran alternately, three times each, and no run had a violation. A cell has the median, and the range where it is wide.
A "machine" in a phase is a device.

| | the calm peak | 23,899 apps are opened together | 9,983 return while 2,000 users are revoked |
| --- | --- | --- | --- |
| **it took** | visible p99 40 ms | 9.4 s | 65 s |
| **the limit** | about 10 ms | about 7.3 s | about 15 s |
| half were current | | 6.1 s (5.8–6.5) | 47 s (39–47) |
| 90% were | | 8.8 s (8.4–9.2) | 54 s (45–54) |
| the last was | | 9.4 s (8.8–9.5) | 65 s (52–69) |
| the long tail | | 0.4 s (0.3–0.6) | 11 s (7–15) |
| a write is saved: p50; p99 | 6 ms; 26 ms (25–29) | | 12 ms; 10 s (6–19) |
| it is visible on a connected device: p50; p99 | 17 ms; 40 ms (38–43) | | 75 ms; 23 s (19–33) |
| **the relays' 9 cores, up to the 90%** | | | |
| computing, in user code | 24% | 47% | 44% |
| in the kernel, which for a relay is sockets | 41% | 36% | 26% |
| on disk | 0 | 0 | 0 |
| idle | 35% | 17% | 30% |
| **the others, in cores** | | | |
| etcd: on a processor; on disk | 1.9; 0.3 | 2.7; 0.1 | 2.4; 0.6 |
| PostgreSQL, on a processor | 0.1 | 0.0 | 0.5 |
| the generator: on a processor; queued for one | 7.0; 1.0 | 6.8; 1.7 | 9.5; 7.2 |
| bytes over loopback, up to the 90% | 385 MB a second | 10 GB | 42 GB (40–49) |
| a relay's allowed rate for backlogs | | 680 MB/s | 107 MB/s (100–133) |
| **the last tenth, against the rest** | | | |
| failed or lost connections, each | | 0, against 0 | 1.4, against 0.6 |
| loads of the store's checkpoint, each | | 1.00, against 1.03 | 1.3, against 1.8 |

Processor times are from `/proc`, for each thread. "On disk" is the share of samples, four a second, in which a thread was in uninterruptible sleep.

**How the limits were counted.** They are estimates from the figures above, and no run has reached them.

- *The calm.* A write cannot be visible before it is saved, which takes 6 ms at the median. A round of fan-out is one socket write for each of 6,000 devices on screen.
  At an assumed 10 µs for each, a round takes nine cores 7 ms. Half a round and the save make about 10 ms.
  That is a limit for the typical write. A p99 that waits for a whole round and a slow save is nearer 30 ms.
- *Opening together.* The relays spent 7.5 cores for 8.8 s on the first 90%, which is 66 core-seconds, and 7.3 s on nine cores.
  So this limit is that of today's work: 420 kB for each app. To go below it, an app must be sent less.
- *The return.* The phase above moved 1.15 GB a second. A returning app needs one checkpoint and its tail. An app that was opened after this same run took 1.4 MB, so 10,000 need 14 GB, or 12 s.
  The live stream and the handshakes add some seconds.

**What it says.**

- *The calm is busy, in the kernel.* Two thirds of the relays' work is socket writes. Fewer of them is the only large gain: fewer rounds, and fewer heartbeats.
- *Opening together is busy too,* and has no tail. Nearly every app loads the store's checkpoint for 40 s of absence. That is cheap at 52,000 rows, so this phase says little about 2 million.
- *The return mostly waits, and does its work more than once.* Nothing is full: the relays are 30% idle, and the disks idle. Backlogs are held to 107 MB/s a relay, where the same relays sent 550 to 620 a minute later.
  Each app loads the checkpoint 1.8 times. The first half take 47 s, and the next 40% only 7 s more. The last ones had no more work than the others,
  but their connections had failed over twice as often. Connected devices wait 23 s meanwhile. So change how they coordinate: let live sessions pass the backlogs' rate, serve backlogs one after
  another so that a load ends before it is stale, and find why connections fail.
- *A doubt.* In the return the generator's threads stood queued for 7 cores, although its 23 were half idle on average. It works in bursts. Its writes started within 10 to 55 ms at p99, but at worst 2 to 3 s late.
  Some of the wait is therefore the generator's, and this table cannot say how much.
