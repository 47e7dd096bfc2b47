# Where recovery spent its time

**Problem.** On separate machines, trials overran the 22 s allowed for founding a cluster and the 18 s allowed after a repair. One
single fault had stalled writes for 4.8 s, and a double one for 3.3 s. To see these here, I ran the timetable of separate machines on
four network namespaces, on a 32-core machine with a load of 35 to 100 from other work.

## The deposed primary

It failed here too, both times, by 3.64 s. I first took Patroni to be waiting for etcd, but all of those requests have timeouts.
`ss` showed its connection *to its own server*, with 1,209 bytes unsent and TCP in its sixth back-off. The trial's firewall knows
ports, so it cuts loopback too. Patroni's query has no limit on the client's side, and TCP doubles from 0.2 s: after a cut of 15 s it
next tries at 25.4 s. A cut of the wire alone would not have done this, but a firewall's mistake would, and the same wait was
possible in `pg_rewind` and `pg_basebackup`.

| option | |
| --- | --- |
| the node restarts when it sees a newer primary | It would pass the gate again, and so need both other nodes. Not built |
| a Unix socket | Its path may have 107 bytes, and it does nothing for the tools. Not built |
| **`tcp_user_timeout` of 3 s, in a libpq service file** | Whole 11.0 to 11.3 s early, for cuts in both directions and in each |

My first version founded no cluster: our own callbacks' driver reads that file too, and sent its options to the server.

## Founding

In the logs from separate machines, relays started 8.6 to 14.0 s into a trial. They then take 3 s to settle, and the fleet up to 3 s.

| wait | cost | now |
| --- | --- | --- |
| a PostgreSQL node tried to free its leader key, in an etcd that had not been founded | 2 s, always | fails at once |
| etcd members that start together each ask two that listen and do not yet answer | 2 s, sometimes | they start in turn |
| a standby was seen to have caught up once a second | up to 1 s | every 200 ms |
| Python compiled its modules at each start, since a copy had changed their times | not measured alone | compiled in the bundle |

With two cores for each namespace, the fleet was ready 6.7 s early before (one trial), and 9.0 to 10.7 s after (four). When the
machine was at its busiest, one trial of 24 had only 3.0 s to spare. What is left is mostly `initdb` and two copies, which sync some
1,200 files each. I kept those syncs.

A founding that was slower still, in a container where `localhost` did not resolve, never ended: after 30 s the standbys went back to
the gate, and forgot the order to found. They now wait. I checked that by hand, with a delay of 50 s, and it has no test.

## Stalls

**Elections.** In the 3.3 s trial etcd had no leader for 1.75 s, which at a timeout of 500 ms takes two rounds. I guessed that
coarse ticks split the vote, and paused the leader 100 times at each setting:

| timeout, tick | median | worst |
| --- | --- | --- |
| 500, 50 ms | 614 ms | 943 ms |
| 500, 25 | 615 | 1,347 |
| 500, 10 | 662 | 1,005 |
| **300, 30** | 384 | 569 |
| 300, 15 | 416 | 592 |

Only one of these 500 elections took two rounds, so the ticks are not to blame. But at 300 ms two rounds take at most 1.2 s, well short of the 2 s
after which relays send devices away, some of them to the dead relay. No setting had more than one election that I had not caused.

**A manifest in the way.** In one stall of 5.05 s the machine that was cut off also held the PostgreSQL primary, as it had in the 4.8 s
one. Most writes went on, and the relays logged uploads that failed. A relay asks the primary to hold a manifest's chunks before it
reads anything more from that device, and would wait for the whole failover. It now gives up after a second, and the device's writes go
first. A test shows the wait and its end. Neither stall's history was kept, so that this was their cause is an inference.

**Busy processors.** A device waited 2.25 s, greeted another relay, and might send guarded writes two or three times, so a slow machine
used up the 3 s. I tried a patience of 1.9 s, and it was lost in that noise: 2.4 to 3.6 s in eight trials, with the median write at about
100 ms in the worst. At real-time priority, with a median of 5 ms, the 16 single faults that silence a relay all took
2.33 to 2.41 s with the longer patience, and 1.95 to 2.02 s with the shorter, which stays.

**Uploads and resets** waited for a primary too, with their device's writes behind them. A relay reads four uploads ahead, and a
checkpoint's last patch went up all at once. Refusing the fifth after a second would have failed publications on any slow disk, so the
device now holds it back. A reset asked the primary for a hold on the floors even when it spoiled no checkpoint, and the sequencer now lets
such a one in by the log alone. Both were found by reading, and neither wait was timed.

**Left.** A reset that does spoil a checkpoint waits for a primary, and its device's later writes wait behind it. Ending that would take
moving the holds into etcd, and making each raise of the floors conditional on both engines.

## Memory

I set the bound at 256 MB after one overload had peaked at 94. Within the hour it failed a trial, at 276 MB with 30 devices: the relay
had a new allocator, which asks for huge pages, and twice the threads. In `no-quorum` the three relays took 189 to 228 MB with huge
pages and 43 to 57 without, so the program now turns them off. I did not measure what that costs in speed.

A run with three times the overload gave no verdict: the busy machine had not worked it off when its slot ended.
