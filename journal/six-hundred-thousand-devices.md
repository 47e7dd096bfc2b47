# 600,000 devices on separate machines

## What only many machines can answer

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

## What is left

- **A storm of reconnections feeds itself.** A device gives a relay 1.5 s, and then tries the next at once. Its patience grows only after all of up to 14 relays have failed. Once handshakes queue for longer than that, all the work is wasted:
  20,000 greetings a second went on for minutes. The lab's share of this is large and was not separated. Its 20 machines were full, each making the handshakes of 27,000 phones, while the relays used 45 of their 116 cores.
  But the six relays that devices had been given were pressed too. Try a patience that grows with each failure, a first pause of up to 30 s for a resting device, and then twice the generators.
- **A new key for the largest store sends 6 MB from etcd to each of 60 relays.** Each needs only its own devices' wraps.
- **A relay with one connection for reads can take itself for cut off from PostgreSQL.** Three did so while they served the largest store's founder. The likely cause is that the probe waits behind long reads.
- Before run 3, one device of one store did not connect within two minutes, and another shard was still connecting after four. Both connected when their shards were started again. Neither was traced.
- **Not run:** twice the relays on twice the cores, zones 30 ms apart, and receipts that wait for a cluster's mirror.
