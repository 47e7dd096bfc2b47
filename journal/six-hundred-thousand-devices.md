# 600,000 devices on separate machines

## What only many machines can answer

The whole size has run four times. [The fourth](#the-figures-of-run-4) has a verdict for every store, and the current figures.

One machine of 32 cores has run a quarter of this size, with a relay killed. That left these questions.

1. **Do 60 relays, one etcd and one PostgreSQL carry 600,000 devices and 3,000 writes a second, and at what waits?** A quarter took 20 cores with its generators, so the whole needs about 80.
2. **How long do stores wait when a relay's machine vanishes?** On one machine the kernel resets a killed relay's connections at once. A lost machine says nothing, so every device and every other relay must find out by silence.
3. **How long when a zone is cut off?** A third of the relays, etcd's leader and perhaps PostgreSQL's primary go together, and 200,000 devices must move. Zones have only had unit tests.
4. **Do twice the relays on twice the cores carry twice the devices?** Processes on one machine share its cores, so adding some adds nothing.
5. **Does a write cost one round trip between zones?** That needs a delay between the engines too.

The smallest cluster for that has 65 machines. A process may hold 20,000 files, so the relays must number 57 or more to survive the loss of a third.

## How it ran

| machines | cores of each | what they ran |
| --- | --- | --- |
| 3, one in each zone | 8 | an etcd member and a PostgreSQL node |
| 30, ten in each zone | 4 | two relays, each with two threads for sessions |
| 12 | 4, and 8 for the first | the devices of the largest store |
| 20 | 4 | the other 4,999 stores, about 27,000 devices on each |

The workload is the size `full` of `workloads/stores.toml`, with its events at other times. Devices were given six relays, and used TLS. The build had no link-time optimisation.
The machines were virtual, 2 ms apart, and their network ran through tunnels that took about half as much processor as the relays. Hosts at times took over half of one engine machine's time.
The relays' daily budgets for changes of membership and for wraps were raised, since one admin founds the largest store. Runs 2 and 3 reused the stores of run 1, without the largest store's keeper.
**Each run is a single one, and none is like another.**

| run | the relays | events | what happened |
| --- | --- | --- | --- |
| 1 | with changes 1 and 2 below | a revocation, a machine lost, a zone cut off and back | It collapsed at the revocation, and had not settled seven minutes after the load. No verdict. |
| 2 | with all | a machine lost, a zone cut off and back, a revocation | It kept its rate of writes through both losses. **It collapsed when the zone came back**, and was stopped. No verdict. |
| 3 | with all | a revocation, a machine lost, a zone cut off for good | It kept its rate through the first two. **The cut began a storm of reconnections that lasted 100 s.** |

Run 3 leaves out the zone's return in order to get a verdict. That does not mend run 2, whose failure stands. The zone that was cut off had etcd's leader each time, and PostgreSQL's primary only in run 1.

## The figures of run 3

**Only 252 of the 5,000 stores have a verdict:** the largest, and one shard's 251. They had 92,000 devices and 95,000 writes, and no violation. The other shards checked their stores, and then lost their results,
since the lab could not make the folder of `--out`. There was no time for another run. All 600,000 devices took part, about 570,000 of them connected, and the relays saved about 2,650 writes a second.

| phase | the largest store: saved p50 / p99, ms | visible p50 / p99 | longest wait, s | 251 others: saved p50 / p99 | visible p50 / p99 | longest, s |
| --- | --- | --- | --- | --- | --- | --- |
| steady, seconds 25 to 50 | 63 / 412 | 83 / 420 | 24 | 38 / 124 | 41 / 124 | 0.3 |
| revocations | 90 / 20,700 | 140 / 16,500 | 24 | 50 / 562 | 53 / 2,500 | 3.8 |
| a relay's machine is lost | 225 / 6,800 | 281 / 7,400 | 7.9 | 170 / 1,570 | 177 / 631 | 3.2 |
| a zone is cut off, and after | 1,220 / 46,400 | 3,200 / 49,300 | 96 | 3,850 / 79,200 | 3,410 / 90,200 | 172 |

The last row has the worse of its two phases. The largest store's steady phase includes writes that the revocation held up. Its p99 in seconds 10 to 20 was 131 ms to be saved, and 167 to be visible.
The relays took 25 cores in the steady phase, against a target of 48, and etcd 5.5. They were read from `/proc` each second. The generators' threads were 13 and 63 ms late at p99, over the whole run.
The medians had not come back down after the revocations when the machine was lost, so that row is not the loss's alone. Why not was not traced.

## What the runs found, and what changed

Changes 3 to 9 were made together, so only those with figures of their own are measured apart.

1. **A device's next relay could be in the same zone.** Only a store's first three homes spanned the zones. Directions now always do.
2. **Every relay that followed a store encoded its snapshots.** The largest has 60 such relays, and a snapshot of 133 MB. Now only its first three homes do.
3. **A large store's devices stayed on the relays that they had been given,** since those were among its homes. Five relays sent 3.3 times the median's blocks. A store whose homes were all the relays also named none, so
   its devices fell back on the same six. A home now sends devices on once it has a quarter more than its share.
4. **Relays made a slow etcd slower.** One whose watch was in doubt listed all 5,000 recently written stores five times a second, at 0.1 to 0.3 s of etcd's time each. That made requests slow, hedges then turned to another member, each turn
   began a new watch, and each new watch was in doubt. In run 1 this set in after 10 s of load, and ended 40 watches a second. Now a relay lists only its own shards, the relays share a budget of lists, and a watch follows
   a turn only if its member is silent or the turn lasts. In run 2 no watch ended before the zone was cut off.
5. **All 440,000 resting devices were sent away at once** when the surviving relays lost etcd for 2 s. They lose nothing by waiting, so they now stay for 10 to 40 s.
6. **Lapsed leases were ended one at a time,** twenty by each relay, while its own renewal waited. They now share a transaction.
7. **A large store was opened only when a device asked.** That takes 20 s, for its snapshot and 232 MB of log, and the device had long gone on to the next cold relay. All its homes now open it ahead, in turn, and get no device
   until they have. All 60 had it open about a minute after the first.
8. **Each page of rosters looked into the streams of all 70,000 circles.** An admin was sent 0.35 MB a second. Up to 16 pages are now read at once, and she is sent 3 MB a second. Her first install went from 336 s to 98 and 86.
9. **The same for the writes of a member of all those circles.** Above 4,096 circles a relay now reads the whole log. The founder was sent about 0.5 MB a second before, and 6 after.

The lab needed one change. Nobody could say beforehand when 32 machines would be connected, so `--paced` takes the start time afterwards. Founding and connecting took 19 minutes, of which the 4,999 smaller stores needed four.

## Wrong guesses

- **That heartbeats cost four cores for 30,000 open apps, because followers ask etcd at every beat.** With no writes, 125,000 open apps and 444,000 resting ones took 6.9 cores of all 60 relays, which is 1.7 for each 30,000.
  etcd took 2.4. The earlier figure came from loopback, where the sender also pays for the reader. Nothing was changed.
- **That losing a zone would be harder than getting it back.** In run 2 the cut-off relays had closed their resting devices' connections. Those devices all learned of it as the network healed, and reconnected within two seconds.

## The second attempt

Questions 2 to 5 were still open, and three more had come up.

6. **Does the cluster outlive the loss of a zone and its return,** once devices grow more patient and resting ones spread their return?
7. **How much of the storm was the generators'?** They get twice the cores.
8. **Do all 5,000 stores give right answers** through a revocation, a lost machine, and a zone that goes and comes back?

### A second look at run 3

Its records showed that three things above were misread.

- **Most connections failed after their handshake.** In the largest store 227,000 of 295,000 lost connections ended in silence after `Hello`. A relay said `Wait` in each of its queues, but not while it opened a store or asked etcd where the log ends.
- **The 24 s at the revocation fit the admin's own device.** She is one of that store's two full devices, which make a tenth of its writes. The median write was saved in 60 to 140 ms throughout, but for five seconds with 0.2 to 0.9 s,
  when the new key arrived. Devices of the whole cluster then made 30,000 greetings, and 40 of the 60 watches ended.
- **The relays' machines were nearly full too.** The 116 cores included the zone that was cut off. The machines that were left had 76, and about 60 cores were busy in all.

### What changed

These were made together, along with larger machines, so **none is measured by itself**.

| change | instead of |
| --- | --- |
| A device's patience and pause double with every third relay that fails. | Doubling at each failure. Three quick refusals during an election would then make a writer wait 3 s or more at the next silent relay. With three relays nothing changes. |
| In a cluster of more than three relays, a device that is off screen with nothing to send pauses up to 30 s longer. A write ends the pause. | Doing so everywhere. A small deployment's revoked phones would purge later after each restart, for no gain. |
| A relay says `Wait` while a greeting waits for its store, for up to 5 s. It does so only if another greeting has got past that step in the last half second. | Always saying it, which would keep devices on a relay that has lost etcd. |
| After 750 ms the probe of PostgreSQL also asks on the connections for writes. | A third pool. Sixty relays would then need 180 of the 160 connections that they share. |
| The lab's light devices take those times from the library, and allow each step of a connection the whole patience. | 1.5 s for all four steps, which was stricter than any real device. |

**Not built: refusing greetings early.** A relay already puts greetings ahead of handshakes, skips the handshake of a device that has left, and redirects before `Hello`. A refusal would send the device to a relay that is no home of its store, and must open it.

## The figures of run 4

The machines were as before, but the relays' had 6 cores, so that the tunnels had their own, and all 32 generators had 8. That is 460 cores. The stores were founded anew, with the largest one's keeper, in 13 minutes.
The load lasted 210 s. 40 users were revoked at second 50, and a relays' machine was destroyed at 87. The zone with etcd's leader and a PostgreSQL standby was cut off at 108, and came back at 158.

**All 5,000 stores were checked, and none had a violation.** They had 600,000 devices, 125,000 of them on screen, and made 612,000 writes. The relays saved about 2,800 a second. **Every target for a wait was missed.** It is one run.

| phase, by second | saved p50 / p99, ms | visible p50 / p99, ms | longest wait, s | longest without the largest store, s |
| --- | --- | --- | --- | --- |
| warming up, 10 to 20 | 42 / 787 | 64 / 169 | 1.6 | 1.6 |
| steady, 20 to 48 | 27 / 140 | 50 / 191 | 1.0 | 1.0 |
| revocations, 48 to 80 | 31 / 365 | 58 / 6,390 | 9.6 | 1.0 |
| a machine is destroyed, 86 to 100 | 76 / 361 | 118 / 1,350 | 4.0 | 2.4 |
| a zone is cut off, 106 to 120 | 192 / 2,820 | 353 / 3,180 | 12 | 12 |
| it stays away, 120 to 156 | 83 / 1,860 | 122 / 1,930 | 8.2 | 8.2 |
| it comes back, 156 to 180 | 599 / 10,700 | 840 / 42,800 | **160** | 84 |
| the rest of the load | 562 / 18,500 | 701 / 39,600 | 118 | 88 |

The relays took 34 cores in the steady phase, against a target of 48, and etcd 4.5. The generators' threads were 6 ms late at p99 over the whole run, and their writes 8 ms.

- **The cut started no storm.** There were 38,000 greetings in one second, 4,000 in the next, and under 2,000 a second until the zone came back. Run 3 had 20,000 a second for minutes.
- **The return started none either, but the cluster had not recovered when the load ended 52 s later.** The mean append to etcd went from about 90 ms to 540 ms. The zone's relays were homes again at once, though each was 50 s behind in some 340 stores.
  Its standby could not catch up, and was copied anew, 9 GB, from the machine that also holds an etcd member. From second 188 the other relays moved 7,500 devices a second back. Which of these costs most was not separated.
- **The revocation among 65,000 devices** held up a few writes for 9 s, in the pattern of its author's own. The store's median write took 33 to 52 ms meanwhile, and 318 ms in the second when the key arrived, with 1.5 s at worst. No wave of greetings followed.
  No change was aimed at this, so the gain is probably the machines'.
- No surviving relay logged that it was cut off from PostgreSQL.

In a store of 16,000 devices on one busy machine, a revocation held up its author for 2.3 s. A profile gave 1.8 s of processor time to the wraps, on all cores, and 0.5 s to `revoke_with`, which reads every roster from the database again.

## Three shorter runs

These used the same relays and stores, without the largest store's devices. Each ran once, and checked every store that took part, with no violation.

| relays | devices | writes a second | what was done | saved p50 / p99, ms | visible p50 / p99, ms | relays' cores |
| --- | --- | --- | --- | --- | --- | --- |
| 30 | 266,000 | 1,110 | nothing | 11 / 75 | 17 / 107 | 9.6 |
| 60 | 535,000 | 2,230 | nothing | 17 / 125 | 22 / 226 | 19.9 |
| 60 | 535,000 | 2,220 | the zones were 30 ms apart, in the same run | 72 / 195 | 75 / 533 | 17.8 |
| 60 | 535,000 | | a zone's relays were cut off, but not its engines | 34 / 1,720 | 49 / 1,890 | |
| 60 | 535,000 | | the first 25 s after they came back, 50 s later | 84 / 3,200 | 119 / 5,280 | |
| 60 | 535,000 | | the next 36 s | 31 / 330 | 42 / 558 | |

- **Twice the relays carried twice the devices on 2.1 times the cores, but not at the same waits.** The p99 about doubled. Neither size was pushed to its limit, so the target of 1.8 times the devices is not shown.
- **With zones 30 ms apart, the median write is saved in 72 ms,** against a target of 65. The mean append went from 11 to 45 ms, which is one round trip. Most devices' relays are in another zone than the sequencer, which would explain the rest.
- **When only relays come back, the longest wait is 10 s,** and appends are quick again in about 12 s. So run 4's minutes need the engines' return, or the largest store, or both.

## What is left

- **A relay that comes back is a home before it has caught up.** Its lease could decline its stores until each is level, as it does for a large store that it is opening. The relays could also share one budget for moving devices back.
- **A standby that was away for 50 s is copied anew.** PostgreSQL wrote about 25 MB of WAL a second, and keeps 1 GB. Try keeping more, and giving etcd machines of its own.
- **A device that rests on a lost relay finds out when it next writes,** and that write waits 1.5 s. This is the likely p99 while a zone is away.
- **A revocation holds up its author,** since her device wraps the key inside its sync loop. **The 6 MB of wraps still go to each of 60 relays.** A watch is given up after 1 s without a whole message, and a follower that is behind
  reads the batch again. Keeping wraps beside the batch, by recipient, would end both, and changes etcd's format.
- **The steady p99** is about three times its target for saving, and was not traced.
- Before run 3, one device of one store did not connect within two minutes. That was not traced, and did not happen in the four later runs.
- **Not run:** a zone that holds PostgreSQL's primary, since run 1, and receipts that wait for a cluster's mirror.
