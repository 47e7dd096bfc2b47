# One start gate for etcd and PostgreSQL

**Problem.** Both engines acknowledge a write on two of three disks, and trust a restarted node to still hold it. In an
earlier experiment, a node with an old disk, a second that lagged and a dead leader cost each about 1,200 acknowledged
entries. That is now the control in `deploy/faults`, with the gate overridden. In its first run etcd lost 325 of 601
acknowledged writes, and PostgreSQL 287 of 645. With the gate, the same faults lose none.

**Chosen.** A node starts when the other two have committed a write without it, or when at most one other runs, all three
have reported, and its log is the best of those waiting. The earlier prototype had a separate procedure for a cold start,
which said nothing of one node running and two restarted. "Best of those waiting" covers both, so there is one rule, and
`rule_test.go` tries it on every mix of states. A position is (term, index) or (timeline, offset), so PostgreSQL uses the
same code.

**Considered, not built.**
- *Return as a Raft learner.* Changing membership needs a quorum, so it does nothing for a cold start, and PostgreSQL has no
  equivalent.
- *Wipe at every restart.* It makes every restart a lost disk, and only one of those is allowed at a time.

**The price** is that with one machine down, restarting a second stops writes until the first returns or an operator overrides.

## What the gate alone did not solve

- An etcd leader never resends what a follower once acknowledged. When the returning disk is shorter than that, the leader
  hands over the lead before it vouches, because a new leader assumes nothing.
- The write that vouches is a deletion of an unused key. A put would be refused at the quota, just when a member may need rebuilding.
- Three empty disks look the same on the first day and after three failed mounts. Founding is therefore an operator's order,
  held in memory: a marker file could come back with an old disk.
- etcd's key file has no checksums. Its start-up comparison is skipped when members have compacted to different revisions, and we
  compact every 2 s. Members compare a digest of the live keys at one revision instead.

## A wrong guess

I took "has caught up once, and names the leader" for healthy. Pausing the PostgreSQL primary repeatedly, each time as soon as
all looked healthy, stopped writes in the second round until the test gave up after three minutes. The deposed primary named the
new one while it still had to rewind, so the second pause was a double fault. Nothing unsafe happened, but a rolling restart
would have trusted the same signal. Health now needs all three in one term, and
`TestTheNextLeaderCanBeLostAsSoonAsAllServeAgain` keeps it so.

## Election timeout

The write gap over 15 faults of the leader each, on one busy machine, with four writers that try the next member after
300 ms (so the figures come in steps of that):

| election timeout | killed: median, worst | paused: median, worst |
| --- | --- | --- |
| 1,000 ms (etcd's default) | 1.53 s, 1.91 s | 1.54 s, 2.15 s |
| **500 ms** | 0.95 s, 1.00 s | 0.65 s, 1.23 s |
| 300 ms | 0.63 s, 1.03 s | 0.62 s, 0.94 s |

The default leaves the relays too little of the 3 s. At 300 ms the worst case is hardly better, since the client's timeout
dominates it, and a shorter hiccup would cause an election. With relays, which hedge, it [became 300 ms](recovery-times.md) after all.

## On separate machines

Three 2-core virtual machines and a fourth for `circlestore-node drill`, from the bundle, at commit c957a99, without relays.
Power loss there drops unsynced data. The network is tunnelled, with a 2 ms round trip. Two runs, 16 minutes in all:
**21 faults; etcd saved 250,146 writes and PostgreSQL 252,475; none was lost**, and no operator was needed.

| fault | times | worst stall: etcd | PostgreSQL |
| --- | --- | --- | --- |
| power loss on one machine | 3 | 1.2 s | 3.8 s |
| on all three, for 3 s | 3 | 5.5 s | 9.0 s |
| on all three, for 4 s, and one disk emptied | 1 | 6.8 s | 11.6 s |
| one machine cut off | 3 | 1.2 s | 11.2 s |
| cut off one way | 2 | 1.3 s | 20.9 s |
| a follower paused | 1 | 0.4 s | none |
| old disk, second cut off, leader off for 40 s | 1 | 42.8 s | 46.6 s |
| one disk full | 2 | none | none |
| all three full, for 50 s | 1 | 44.1 s | 54.0 s |
| clocks set 3 hours either way | 1 | none | at most 2.6 s |
| one disk at 20 operations a second | 3 | 1.3 s | at most 2.6 s |

Stalls were matched to faults by their order, and the last two rows could not be told apart for PostgreSQL. One of the full
disks was the leaders', and neither engine noticed in 50 s: they had files to reuse. A primary that can write WAL but cannot grow a
table would refuse inserts and never fail over, so a node now steps aside when under 64 MB are free.
