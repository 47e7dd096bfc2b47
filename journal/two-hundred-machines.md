# A mass reconnect and slow links, on 200 machines

**The problem.** On 63 machines the devices that stayed connected waited 4.9 s during a mass reconnect, and 16 lost their connections. Nobody knew why. This time each
machine logged its processor time and each relay its counters, every second. [The full-size run](earlier-measurements.md#the-fleet-on-separate-machines) has the conditions and the last figures.

## Queued writes were a burst

The 10,000 returning devices had 50,000 queued writes, and the log took nearly all of them in four seconds. The limit on such writes was set by what one relay could send, and with 20 relays each
had few sockets. But every live device must fold every store write, however many relays there are. They now enter at 1,000 a second at most.

| `reconnect`, one run each | before | after |
| --- | --- | --- |
| most writes saved in a second | 24,949 | 5,247 |
| visible p99 on light devices: store, circle | 8.2, 7.3 s | 1.04, 0.68 s |
| the same on full devices | 37, 36 s | 14.8, 14.2 s |
| saved p99 | 3.2 s | 1.3 s |
| connections lost | 2 | 0 |
| half, and all, of the returning devices are current | 15, 65 s | 24, 62 s |
| bytes to devices | 87 GB | 107 GB |

It costs bytes, since a returning device now gets those writes one by one and not from a checkpoint.

## One rate for all backlogs

Both runs also had this. Each connection's window bounds its own queue, but 500 windows start with 32 MB in flight from one relay, and the relays on 63 machines had retransmitted thousands of packets. So all backlogs
now share a rate that follows the live devices' delay. On a sampled relay it rose from 64 to 400 MB a second and fell to 31, and the live devices' mean queueing stayed under 50 ms.
**No run compared it with no limit**, so its own gain is not known. A model of a shared link tests that it uses over 70% of the link and queues under 250 ms.

## Slow links

With guards out of the way, writes behind a link of 25 kB a second still took 0.5 s at the median from the screen, and 2.5 s from a pocket.

- The window took any probe with under 8 kB in flight for a measure of distance. On such a link that is a third of a second of queue, and the window then aimed for 250 ms beyond it.
- A device that woke to write was sent an offer and then a first window of 64 kB, ahead of its receipt. It now gets no offer unless it must load, starts with 4 kB, and is advised to load afterwards.

| 2,000 devices on one machine, one run each: p50, p99 to be saved | before | after |
| --- | --- | --- |
| from the screen | 0.56, 1.59 s | 0.38, 1.15 s |
| from a pocket | 0.57, 5.04 s | 0.24, 0.72 s |
| all, with one failed guard and the writes behind it | 0.58, 7.4 s | 0.39, 9.2 s |

## Wrong guesses

- **That the returning devices' downloads were what delayed the others.** The rate above was built for that. It was their uploads.
- **That many machines of one core would do for the devices.** They were under half busy at the peak. But a full device that loads takes a whole core, and it then delays the 179 devices beside it.
- **That 200 machines would last an hour.** Two were lost in the last ten minutes. Each ended its run with an error within a minute, as it should, and so cost one pace set by hand and the report of `machine-dies`.

## Earlier runs

At a18e313, with a third of the devices, `join-reload` had visible p99s of 55, 50.5 and 72 ms, and `churn` 66, 96 and 93 ms. With a tenth, the longest stall in `machine-dies` was 3.1 s.

On 90 machines:

These are single runs at c636fc7, all with 30,000 devices, and with 20 relays where there are now 14. The hosts took up to 47% of the processor time,
and the lab's light devices held back more writes than the library does. So they do not compare exactly with later runs. [Their own page](ninety-machines.md) has what went wrong in them.

| workload | visible p99: store, circle, spanning | saved p99 | connections lost | |
| --- | --- | --- | --- | --- |
| `one-in-five` | 118, 116, 439 ms | 184 ms | 0 | |
| `reconnect` | 2.4, 2.2, 5.6 s | 1.9 s | 26 | All were current in 29 s, or in 203 s with an eighth of the memory for recent writes. |
| `burst` | 7.0, 18, 13 s | | 6 | Single writes took 4.8 s at most, and the longest wait was 18.6 s. |
| `churn` | 105, 193, 836 ms | 368 ms | 0 | |
| `machine-dies` | 955, 881, 914 ms | 883 ms | 387 | The longest wait was 3.8 s. |
| `slow-links`, the other devices | 165, 143, 277 ms | 156 ms | 0 | Behind the links, saving took 70 s at p99, and a write took up to 96 s from commit to arrival. |
| `peak`, all on screen | 139, 130, 168 ms | 121 ms | 0 | Not run since. No pace was set by hand, so the target of 1.5 times the best is not judged. |

The control then sent the same traffic with no product in it. Its blocks were 5 ms late at p99 with 6,000 connections (300 MB a second), and 20 ms with 30,000
(1.5 GB a second). Those are the median reader's figures, and the worst reader's were 16 and 36 ms. None was lost.
