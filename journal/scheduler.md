# One scheduler in place of the rates

**The problem.** In a mass reconnect, connected devices waited 20 s and all returning ones were current after 62 s, while the relays were [30% idle](where-the-time-goes.md). A burst of 34,000 writes on one thread took 38 s to reach everyone.
Four mechanisms shared a relay's time: concurrency limits for handshakes, for pages and for verifying, and one rate for all backlogs. A live session that slipped one page joined the backlogs. The rate fell whenever acknowledgements were read late, which the relay itself caused.

**Neither target is met.** The collapse is gone, and the last section says where the time went afterwards.

## The limits

These are estimates.

| case | work | limit |
| --- | --- | --- |
| The return, until all have read to the head | 8,300 apps that are not revoked, 1.4 MB each, at about 1.2 GB a second | 10 s, and some seconds of handshakes |
| The same, until their queued writes are saved | 25,000 writes to the store, at the 1,000 a second that a phone is taken to fold. Sent one by one to 11,700 apps, they are 58 GB. | 25 s, after the store's next key |
| The burst | 5,000 loads of about 1 MB, and 270 MB a second of live blocks once all are back | 12 s if the loads had the whole thread |

The lab's `opened_to_current_ms` is the second row, so its target of 25 s is at the limit that the cap sets.

## The design

| choice | instead of | why |
| --- | --- | --- |
| All costly work waits for a turn, in an order of classes, each with a least share. | Three limits and a rate. | A turn is given whenever one is free, so load cannot lower the output. |
| The class belongs to the session, and a live one keeps it. | A class for each message. | A slip of one page cost a wait behind thousands. |
| Backlogs share a window of unacknowledged bytes. | A rate, or nothing. | Acknowledgements free it, so a wrong measurement only narrows it. Without any bound, 10,000 first windows are 640 MB. In a model it uses over 70% of a shared link and queues under 250 ms, as the rate did. |
| The relay's lateness, and the time in which it was not reading a device, excuse a delay. | Subtracting them from the round trip. | They are known only roughly, and a link must not seem faster than it is. |
| In a crowd a greeting makes no offer. The device is advised to load when its turn has come. | An offer in the greeting. | That was stale by the time it was served. It costs one more greeting, whose signature is no longer checked again. |
| Each load in a row must save three times as much as the last. | The same measure each time. | About 45 devices seemed to take every checkpoint, without ever reaching their `Welcome`. |
| While a crowd catches up on full threads, a round takes 250 ms. | Rounds as fast as the pace allows. | The same bytes go in fewer blocks. |
| Signatures are verified on other threads, only while the sessions' are full. | Always. | By estimate the change of threads would halve a lone importer's rate. |

## Measured

Each is **one run** on 32 cores, without link-time optimisation. The first column is the median of three earlier runs. The last also has the same day's work on fan-out: shared pages, spread openings and a change to the generator.
In its reconnect the host kept the processors waiting for 540 s in all, and the generator was up to 4.4 s late. No run had a violation.

| | 064a63d9 | second attempt | third attempt |
| --- | --- | --- | --- |
| reconnect: all have read to the head | 65 s | not measured | 34 s; half in 16 s |
| and have had their queued writes saved | 62 s | 85 s; half in 59 s | 74 s; half in 34 s |
| visible on connected devices: p50, p99 | 75 ms, 20 s | 192 ms, 81 s | 99 ms, 19 s |
| saved, p99 | 11 s | 81 s | 18 s |
| connections lost | | 4,542 | 0 |
| burst: the longest wait | 38 s | 49 s | 33 s |
| loads for each device | about 2 | 1.0 | 1.0 |
| connections lost | | 0 | 0 |

The changes were not timed one by one. These are what the traces can tell apart:

- **Putting off the offer** took the burst from 1.7 loads for each device, on a busy machine, to 1.0.
- **Saving before live sessions, 16 turns to one,** raised the burst's saving from 2,400 entries a second to 6,000.
- **The reconnect's largest cost was no rate.** Over half of the relays' time went to lookups in rosters. Each of 5,000 revoked devices is told whether to keep its keys, and the answer collected the circles of all 2,000 revoked users.
  No relay answered for about 12 s. The answer now stops at the first circle that proves it. Those lookups fell to 3%, and no connection was lost.

## What failed

- **Four turns for each thread, whatever their cost.** A live session's turn takes about 30 µs and a group of a round about 900, so 2,500 live sessions stood in line for ever. Turns now have costs.
- **No turn for entries.** With verifying on other threads they seemed cheap. But 5,000 sessions were then runnable together, the relay answered nothing else for 12 s, and over 1,400 devices left.
- **Giving a late round three quarters of the thread.** The burst's loads then had a quarter.
- **Admitting queued writes four times more slowly while a crowd catches up.** It was meant to shorten the crowd's way. It mostly delayed the drain, and was removed.

## Three alternating runs

These are of the reconnect, with a device that was live going first. [A trace](tracing-the-reconnect.md) later found why so little had moved.

| | 064a63d9 | 3f846d2d |
| --- | --- | --- |
| visible p99 of those who stayed, s | 28.5, 21.4, 13.8 | 12.1, 8.3, 15.0 |
| saved p99, s | 12.4, 9.4, 11.9 | 12.4, 7.3, 15.2 |
| saved p50, ms | 10.2, 8.8, 10.1 | 17.1, 20.1, 17.8 |
| all current, s | 58.9, 69.1, 56.0 | 53.6, 48.8, 52.8 |
| saved a second | 1,076, 1,081, 1,073 | 800, 878, 874 |

## Where the time went then

- **The reconnect's p99 is mostly one device.** The busiest writer runs the whole library. It fell behind, was advised to load, and waited among the returning devices, so 570 of its writes waited up to 20 s.
  Light devices that stayed had a saved p99 of 5.4 s, in the first seconds, when the generator was late too. A device that was live now goes before all that return. That [did not end it](#three-alternating-runs).
- **The drain is slower than its cap.** About 500 queued writes a second get in once all are live. The relays then use 6 of 9 cores on rounds of 60 ms, and refuse up to 4,000 entries a second as `Busy`, each after verifying it.
  A device that was told when to come back, and then kept its place, would save that.
- **Returning devices do not follow by checkpoints until the backlog has drained.** They become live, and are sent each queued write. That was not built, since they would then not be current until the end.
- **The burst's thread is full.** Its calm alone fills it, at rounds of 130 ms. Loads go at 170 a second beside the live stream, with about 370 MB a second in all, mostly in socket writes and copies.
