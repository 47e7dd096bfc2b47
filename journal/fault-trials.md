# Breaking the whole cluster under devices

**Problem.** The engines had fault tests with bare writers, and the relays had some with eight devices. Nothing judged a fleet's
history while all nine nodes failed, and nothing could run unchanged on separate machines. These trials were written by someone
who had written none of the cluster, the fleet or its checker.

## What the checker could have missed

Its rules were sound: each acknowledged or delivered entry must be at its position in the log that is read back at the end. The
reading was not. It went to relays that had been running all along, which answer from memory, and behind them etcd keeps a minute of
tail, which is longer than a trial. PostgreSQL could have lost everything unnoticed. Now the tail is kept for one second, and the
log is read only once etcd is seen to hold no batch and every relay has been killed and started again.

It also had nothing to say about a write that is called saved while there is no quorum, if the write then survived. Scenarios now
mark such spans. And a run in which nothing was saved passed.

## One timetable, and no coordinator

On separate machines each server goes through the same timetable by its own clock, and harms only its own nodes. That needs no
remote access, and a partition cannot cut the way to its own repair. The price is slots of fixed length, and my first ones were too
short: founding a cluster took up to 20 of the 22 s allowed, and a primary that had been cut off for 15 s was whole again 20 s after
the repair, where I had allowed 18. Patroni noticed only 27 s after the cut that it had been deposed. It commits nothing meanwhile,
having no standby. Trials that missed their slot gave no verdict, and were run again in longer slots with the same faults and load.
On one machine a trial waits for conditions, and has no slots. The first slots have since been restored, and
[the system made to fit them](recovery-times.md).

## What they found

No acknowledged write was lost, and no promise broken. Two nodes failed to come up:

- **A new cluster could stay half founded for good.** For a moment etcd gives its version as `not_decided`. Patroni exits on that,
  the order to found went with it, and `found` is refused once etcd runs. The first run was abandoned with 7 of its 10
  clusters stuck so. `./run cluster up` had hidden it by founding each engine separately, again and again; the documented steps for
  three machines found both at once. PostgreSQL nodes now wait for the version.
- **A flipped bit in a key of etcd's file passed inspection,** and etcd then panicked on opening it, where nothing can recover. Under
  a supervisor the node should have been rebuilt after two such starts. Inspection now checks that every key is in order and can be found.

## Stalls

On the shared build machine, at a load of 60 to 140 on 32 cores, single faults stalled writes for up to 15 s. So did the loss of a
PostgreSQL primary, for up to 7.7 s, which is not on a write's path at all, and the median write took up to a second where it takes
6 ms. I put that down to the machine, and the same programs on separate machines bore it out. That is why the test command prints
stalls and asserts none. [The figures](../docs/internals/reliability.md#results-on-separate-machines) are from separate machines.

## The bound that moved

At 3a2478d, `archive-down-until-the-bound` failed on separate machines: 454 writes were saved after every relay had said that writes
wait. The relays' logs showed etcd's size in use going 5,021,696, 4,980,736, 5,267,456, 4,911,104 and 5,263,360 bytes within four seconds,
around a limit of 5,000,000, with nothing archived. I take that for pages which etcd's file frees a few transactions late. Each dip let the
backlog in.

My first fix (25501a0) kept writes waiting until an eighth of the limit was free. It passed twice, and failed the third time: a relay samples
the size twice a second, one had missed the peak, and so it never said that writes wait. Now a relay that sees the peak leaves a mark
in etcd (df9cc5c). The others look for it only within that last eighth, so a cluster with room does no more than before. The trial was not changed.

## What the trials never did

In 49 trials devices logged 301 pins and manifests, and jumped by a checkpoint once. Nothing was trimmed, since the retention is a week and the
checker reads the whole log back. No test had real devices use a cluster that trims while it fails, so `trimming.rs` was added. It found nothing.

Nor did any trial reach the two transactions that run on a second connection, so `killed_loads.rs` was added. It knows that a kill fell inside
one by the sign that is left in the folder. Its first version never ended: a writing app takes the sign down, so the kill did not count, the next
came just as early, and a device that starts again has forgotten how often it was interrupted. It too found nothing.

## The timetable that overran

At df9cc5c, on servers of 4 cores, the run at 20,000 writes a second was ended while it checked its history, and the one at 21,000 fell behind.
At 4ae21be, on 8 cores, both kept their time, so I could only look at where it goes. I suspected the checker, or its history file of 190 MB. Together
they take 3 s on the build machine and about 6 s there. Reading 300,000 entries back took 23 s, against about 4 s from an embedded relay. The
fleet's machine was idle meanwhile, the relay used a fifth of a core, and PostgreSQL two thirds of one.

For each page the archive takes up to a page's worth of positions from *every* stream that the reader follows, and then keeps the first page of them
all. The reader here is in 50 circles. On a made-up table of that shape, the query took 3.4 ms for one stream and 44 ms for 51, where it
looked at 52,326 index rows to keep 1,026. So a replay from the archive costs in proportion to the reader's busy circles. That is the likely
reason for the first overrun, on slower machines; the second is still unexplained but for the cores. A bound on the positions that a page may span should
mend it, and has not been tried.

## What real devices found in restores and guards

**Sums that came out short.** In the first two runs of `restore.py`, every row came back, but three devices' sums were each one too low. A device that leaves its history replays the restored log from its start, and
took writes meanwhile. An `UPDATE` that ran before its row had been replayed matched nothing. The simulation had stepped round this, by writing only where it found rows. I could have refused writes until all that was lost
is back, but that can take days. They are now refused until the device has read as far as the restored log then went. An update of a row that only the lost part had can still change nothing, and the guide says so.

**A backlog that would not drain.** In one store of the second round, four steady writers fell behind after a fault, and then saved one write a second or fewer on idle machines. The relays had refused 1,078 entries for a failed guard, and 520,423
for following one. Those count against a user's rate of 1,000 unsaved entries a second. So each try cost half a second, in which another device's write made the next guard stale. A device now keeps 32 entries in flight after a
failed guard, and one more for each that is saved. The same four folders then saved 13 writes a second each. Not charging for such refusals would have let anyone make a relay work for nothing. I did not trace
why those writes needed guards that any write could fail.

**What the recorders and judges got wrong.**

- `judge.py` passed a run on a broken build, because setting up had used all its time and no role had run. It now fails a run in which a role never got to its point.
- It compared neither rosters nor a circle's conflicts, and now does.
- `restore.py` waited for a `sync` on a device that wrote 40 times a second. Its outbox never emptied, so two stores missed their timetable. That device now writes once a second, and another has taken over its load. Its writes
  were guarded and contested, so this was probably the same defect, seen earlier and misread.
- After a power cut `record.py` waited for a format that had been raised already, and its judge failed that store.

## The control, once relays stop a store

With format 7 a device proves that it had read further, and the relays stop the store. The control then hung: the lab waited for a welcome that a stopped store does not give, and so never read the log back.
Nothing but this trial loses a cluster's log, and it was first run at the very end.

| option | why not |
| --- | --- |
| Take the stop as proof of the loss | It shows that the product notices. The control exists to show that the checker does. |
| Take a stopped log as empty | Every write would count as lost, also with a broken reader. |
| Back up, restore with `--nothing-lost`, and read that | The control would read by another way than the trials that it vouches for. |

A stopped store does serve an admin's device that has read nothing, since that is how one joins to resume it. So the founder, once it is told `Parted`, greets from the log's start, and reads through the same relays and the same code.
The timetable, the load and the verdict are unchanged, and its first run counted 1,542 of 2,199 saved writes as lost. A wrong stop used to fail any other trial by hanging it, and is now a violation.
