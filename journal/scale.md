# The first runs of 30,000 devices

**The problem.** No run above 3,000 devices had reached its report, and none at that size had used a cluster or TLS to one.
This is how the first runs went.

## Where to run

The plan was a dozen machines. At most two were to be had, and the fault trials needed them. That left a shared 32-core
machine at a load average of 40 to 160, and 26 minutes of a quiet one of the same size, from which nothing could be seen until
all its runs had ended. `./run fleet` (ff32af2) was written for that: a cluster, TLS, and relays on cores of their own.

## What failed: my time limits

I gave the quiet machine six runs, three workloads on two commits, with limits worked out from guesses. **Four were stopped at
their limits and two never began, so it gave no latency at all.** I had guessed 100 s for the keeper to replay and publish
2 million rows, and 50 s for 24 devices to install them. It took 160 to 178 s and 172 s. One `peak` was stopped 20 s into its
load. A small run first, or fewer rows throughout, would have saved them.

The stages' times were still worth having:

| seconds, two runs each | ff32af2 | with both changes below |
| --- | --- | --- |
| enrolling 29,950 devices or so | 33, 30 | 16, 13 |
| connecting 20,000 devices over TLS to three relays of two cores (one run) | 18 | 12 |
| connecting 30,000, after 2 million rows (one run) | not reached | 2.5 |
| `reconnect`, from the end of the load until all are current (one run) | gave up after 98 | stopped after about 145 |

So **the mass reconnect did not end on either commit**, on a machine that nothing else used. I do not know why: the run was
stopped before its report. Both runs kept 16 to 18 cores busy on average.

## A wrong guess: that fan-out's pace held up saving

On the shared machine, with a tenth of the rows, the median write took 139 ms to be saved. The default pace was measured without
TLS, so I expected the relays to be saturated. With half the pace for each core, on four cores and not three, it took 182 ms,
and the p99 doubled. The generator was later too (33 ms against 3), so the machine was busier, and one run of each settles nothing.
The default is unchanged. Connecting was calmer: 35,443 connections for 30,000 devices, against 135,819.

## Two changes, built and not merged

Both came from reading the code for the mass reconnect, and not from a profile.

- **Reading the recent end of a long stretch from memory.** A read that starts before a relay's tail goes wholly to the engine.
  On a cluster that ends with a scan of etcd, where a new store key's 30,000 wraps are one value of about 3 MB, for each
  returning device until it is archived. The change asked the engine only for what is older than the tail, and for wraps only from
  the first change that the device is sent. In a test, a device long away then cost one read of the engine.
- **Wrapping a new key on all cores**, each wrap with a seed of its own. It changes the golden vectors' random bytes, which were
  not regenerated, so that test failed.

The relay's tests and 1,000 seeds of the simulation passed with both, and enrolling took half as long. But the case that they were
for got no better, and the last fault trials had begun without them. A change to how relays read should not follow those unchecked.

## What came of it

The mass reconnect and the loss of a relay both failed by [a storm of connections](connection-storms.md), and that page has the cure. The
pace of fan-out was to blame for slow saving after all, though not in the way that I had tested. A device's disk and the guards are in
[the cost of a live write](live-cost.md).
