# Tracing the mass reconnect

**The problem.** When 10,000 devices return while 2,000 users are revoked, those that stayed connected waited 8 to 60 s at p99. [A scheduler](scheduler.md) had barely moved that, and nobody knew which writes were slow.

**The method.** A temporary patch logged each light device's events, the full devices' own logs, the sequencer's slow steps and the scheduler's lines. A script joined those with the history and with `perf`, second by second.
The command is that of [where the time goes](where-the-time-goes.md), with `reconnect`, on 32 cores and without link-time optimisation. **Each figure is from one run, with the trace on.** No run had a violation.

## Who was slow

Those who stayed make about 9,300 writes in the minute, so their p99 is the slowest 93. That is 0.6 s of everyone's writes, or 4 s of the supervisor's: she is in 2,000 circles and makes 13% of them.
In the first trace 2,037 took over a second. There were five causes, and each could have set the p99 alone.

| cause | how it showed | the change |
| --- | --- | --- |
| **The generator starved itself.** About 70 threads of returning devices each decided the revocation and 3,500 openings. | Threads stood queued for 37 cores, and woke up to 4 s late. A write also waited for its device's turn at a large message. | Fewer such threads, at a lower priority, and more for the apps on screen. A write is sent during that wait. This is no gain of the product's. |
| **Queued writes kept getting in while every live device was behind.** The lag counted only if a third of all subscribers were behind, and most subscribers were returning. | 1,180 of a relay's 1,350 live sessions were behind for 10 s. About 2,500 in all were then advised to load. | The comparison is with live sessions. While urgent work waits for turns, queued writes get the slowest pace, and they are verified in a class of their own. |
| **The supervisor's device opened epochs that nobody waited for.** Each of her circles needs one, so that the revoked may erase their keys. Once one was due, up to 127 that were not went with it. | She made 750 of the 955 slow writes in the second trace. A relay throttled one user's entries, probably hers. It reads no acknowledgements meanwhile. | With more than eight to make, they go one at a time, and make way for the app's writes. |
| **The revocation itself.** It is decided by the sequencer, then by each relay, then by each device. | With no crowd at all, on a busy machine, writes waited 2 s and the admin's 8 s. | See below. |
| **Refused outboxes were sent whole, again and again.** | Up to 7,000 entries a second, in waves 8 s apart, of which a few hundred got in. | After a long `Busy` a device tries one entry. A device that is let in gets 16 in a row. Refusals as `OutOfOrder` fell from about 1,500 a second to under 60, once all had their keys. |

For the revocation, a pass over the store's devices now reads only the first fields of each, and a lookup starts in one of 4,096 buckets. The check for a circle's last keys stops at the first member who has them.
The admin's table of members is changed by its differences. The sequencer's time for the opening fell from 138–228 ms to 67–84, and a relay's for following both entries from 180–264 ms to 105–212.
Deciding the revocation still takes the sequencer about 250 ms.

## Measured

| | before | the generator's change alone | all but the openings and the retries | all | all, with the patch below |
| --- | --- | --- | --- | --- | --- |
| visible p99, the worst class | 65 s | 14 s | 23 s | 1.3 s | 2.2 s |
| saved p99 | 64 s | 13 s | 22 s | 1.9 s | 2.4 s |
| writes of those who stayed that took over 1 s | 2,037 | 737 | 955 | 203 | 266 |
| all have read to the head | not measured | 29 s | not measured | 27 s | 34 s |
| and have had their queued writes saved: half; all | 34 s; 61 s | 31 s; 55 s | 66 s; 106 s | 22 s; 49 s | 22 s; 41 s |

The first column was worse than [three runs of the same code](scheduler.md#three-alternating-runs) without the trace, since the supervisor's load was given up and begun again. In the third, the host took 12 of the 32 cores.
So the product's gain is that from the second column to the fourth. Its changes were not timed one by one.
In the second column the supervisor made 535 of the 737 slow writes. **The targets of 1 s, 0.25 s and 25 s are still missed.**

Single runs of two other cases did not move. The burst's longest wait was 32 s. The calm peak on one core for each relay had a visible p99 of 76 ms for the store's writes, and 28 ms for the circles'.

## Three alternating runs

These have link-time optimisation and no trace, on 32 idle cores. None had a violation. Each commit ran its own generator, so the gain includes the generator's.

| | 064a63d9 | 9d8351e6 |
| --- | --- | --- |
| visible p99, the worst class, s | 33.3, 32.3, 41.5 | 2.1, 1.9, 1.2 |
| saved p99, s | 13.4, 20.2, 3.6 | 2.4, 2.6, 2.0 |
| saved p50, ms | 11.7, 12.0, 13.9 | 21.0, 20.3, 22.4 |
| the longest wait, s | 42.5, 41.7, 44.1 | 14.8, 10.2, 5.7 |
| half are current, s | 47.5, 46.6, 50.3 | 22.2, 22.1, 19.1 |
| all are current, s | 67.6, 63.4, 62.7 | 53.1, 43.0, 43.7 |

The median write is saved 9 ms later than it was.

## What failed

- **Verifying queued entries in the class of greetings.** They then starved the handshakes, and made the relay look pressed, which slowed their own admission sixteenfold.
- **Keeping every device that had been live in the live class when it greets again.** That also cleared the note that it had been advised to load. One run never ended, most likely because devices were advised and put off in turn.
  Only a device that has not been advised now keeps its class.
- **Opening the epochs of all waiting writes in one run** ([the patch](openings-for-later-writes.patch)). It should have spared the supervisor a round trip for each circle. She had 170 slow writes with it, and 125 without.

## Where the time goes now

- **The new key stops everyone's writes for about 1.1 s.** The sequencer takes 0.3 s, etcd 0.3 to 0.5 s for the 2.3 MB of wraps, each relay 0.15 s, and the fan-out and the device 0.3 s. That alone is over 1% of the minute,
  so a saved p99 of 0.25 s needs another design: the wraps would have to be stored before the old key ends.
- **The supervisor waits up to 3.8 s.** For about 7 s many of her writes are to a circle whose epoch is closed, and her spanning writes need a current device. Which of the two costs more was not traced.
- **The admin waits 3 s,** since her device wraps 25,000 keys on the thread that syncs.
- **The drain is bound by bytes.** 25,000 queued writes of 185 bytes go to up to 12,000 apps, and the machine moves 2 to 3 GB a second. The cap of 1,000 a second alone takes 25 s.
  Keeping returning devices on checkpoints until the end would, by estimate, finish in 36 s. It was not built, since half of them now read to the head in 13 to 16 s, and would then all wait for the end.
- **A full device that stays, and falls behind all the same,** is still advised to load, and the relay does not know what its staging copy costs. None of those on screen loaded in the run with all the changes.
- The burst, the apps that are opened together and a machine's death were not traced.
