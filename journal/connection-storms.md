# Thirty thousand devices at once

**The problem.** A mass reconnect did not end, and neither did the loss of a relay at the peak. The suspicion was a storm of
connections, and nobody had looked. With a relay's metrics asked for every second and `perf` on it, it showed in the plainest case:
30,000 devices connecting to three relays of two cores, with no load at all, on a machine that had other work (7b1b87a).

- After three minutes they had not connected, and no relay had answered for its metrics within a second since the first arrived.
- The profile was all handshakes: key exchange, SHA-512 and `malloc`.
- The relays logged `cannot renew this relay's lease`, and the sequencer changed again and again.

So it fed itself. Ten thousand handshakes were runnable together, and one round of the scheduler took longer than a device waits.
Each was abandoned just before it ended. The task that renews the lease waited in the same queue, so the relay took itself for cut
off, and sent away the few that had got in.

## What was changed (9c44f93)

These went in together, and were not measured apart. With them the same 30,000 connected in 7 s, on the same busy machine.

| change | why this way |
| --- | --- |
| Sessions have their own threads. The sequencer, the follower and the lease have the others. | The kernel then shares the cores between the two, whatever the length of either queue. |
| A handshake passes a **turnstile**, the newest first, and is skipped if its device has left. | A limit on handshakes in progress would be used up by slow links. The turnstile holds nothing while it waits for the network. Oldest first, under overload, serves each device just as it gives up. |
| Each page of catching up passes another, the oldest first. | Live sessions then wait for a few pages, not for thousands. |
| At most eight reads are at the engine. A device that waits is told `Wait`, but only while reads are being answered. | Without the word it leaves, and queues again elsewhere. With the word whatever happens, it would stay on a relay that has lost its archive. |
| All who greet at one time share one read of the head. | It was one linearizable read of etcd for each. |
| The tail is indexed by stream and recipient, and holds 128 MiB for all stores. | It held about 20 s of the peak, and was searched from end to end. In the mass reconnect a relay now makes a handful of reads of the engine. |
| AES-128 with SHA-256 is preferred, there are no session tickets, and the allocator is mimalloc. | SHA-512 was 10% of the profile, and the C library's allocator 16%. mimalloc with transparent huge pages then made an idle relay take 190 to 280 MB, so those are off. |

A device also took its relays in a fixed circle, so all those of a dead relay went to the same next one. Each now has its own order.

## The next limit: what returning devices write

With that the mass reconnect ended, with no violation, but slowly. 10,000 outboxes of five writes were saved within seconds, and
three in five of those writes go to every socket: about 6 MB for each of 25,000 devices, or 150 GB. The log has one order, so each
live write waited behind them at every reader. No tuning of fan-out avoids that. They have to be kept out of the log until there is room.

Seven relays of two cores, on seven machines that also held the fleet, with 28 full devices. One run each.

| design | p99 from opening to current | what went wrong |
| --- | --- | --- |
| no pacing (5514303) | 74 s | Live devices fell 20 s behind, timed out, and moved to other machines' relays. |
| each relay holds back queued writes while its own waves are behind (80ce786) | 120 s; 40 s once devices were kept to their own machine's relay | The machines differed threefold in speed. A fast relay let in what a slow one could not pass on, and none saw a backlog that sat in sockets. |
| the sequencer lets them in at a fixed share of a relay's capacity (31ba071) | 75 s | Relays were sending live blocks to devices that were jumping, and threw them away. |
| and a device that jumps gets empty blocks (24437ae) | 43 s, then 157 s | In the second, all 20,000 live devices lost their connections. See the wrong guesses. |
| and a round of waves is bounded (3a2478d) | 96 s, 153 s | Devices jumped four to eight times each, and were behind again after each. |
| and a chunk is read once (272b4a4) | 35 s | The live devices' p99 is 4 s. |

These runs do not show that the fixed share beats the adaptive one: that was never run with the later fixes, and the machines' speed varied
more than the two designs did.

The fixed share was kept: it is the same for every relay, and an operator can set it for a slow network. The adaptive design needs no setting, but
has no answer to machines that differ. A queued write is refused with `Busy`, and not held, because a held request would also
hold up that device's requests for chunks. Who counts as queued is the relay's guess, from when the session caught up. A device that
only lost its connection is exempt, since a busy writer was otherwise kept waiting for up to 90 s behind its own growing outbox.

## Wrong guesses

- **That yielding between groups would hold the waves back.** On a saturated relay the median write took 200 ms to be saved, twice the
  time of a round. Tokio wakes a task that yielded after 61 others, and moves the overflow of its run queue to a second one, so all
  10,000 sessions were runnable at once and each answer waited behind them. Sessions now count themselves out as they run.
- **That waiting for each group was then safe.** It cut the saved p99 from 500 ms to 26. But in a storm each of 128 groups then waited
  for its turn among the handshakes, and a round could outlast the devices' patience. A round now waits 300 ms at most. Fewer connections were
  lost after that, though runs vary too much to say how many fewer.
- **That slow machines explained the repeated jumps.** A profile showed PostgreSQL busy, and a counter that I had not been watching
  showed why: each relay had read some sixty chunks twenty thousand times. The new queue for reads had made it worse, since everyone in it
  had already missed the cache. After the fix it was 31 to 68 reads, and the reconnect took a quarter of the time.
- **That the live devices' p99 was all the relays' doing.** Some was the report's. It counted a returning
  device as live once it had read up to its greeting, while its outbox still waited and it was still 20 s behind. It now times such a
  device under `opened_to_current_ms` and `opened_to_settled_ms`, and counts no write that was made before a reader became current.
- **That an empty block was harmless.** Blocks are shared by their two ends, and the first version let a jumping session fill that
  cache with blocks that lacked writes. 13 of 1,000 seeds and the fleet's checker both caught it before it was merged.
- **That the machines' network was fast enough.** Its tunnels carry about 40,000 packets a second for each machine and stall at 80,000.
  The peak needs 420,000, and 1.6 GB a second. Two runs measured only that.

The fleet's checker also found a real fault here. A device that was revoked in the middle of a jump was refused a chunk before it heard
why, and reported a bad checkpoint. The refusal now waits for the roster change, and the device reads on to its revocation.

## Keeping the live devices live

With a cheaper [fan-out](relay-fan-out.md#third-not-waking-the-sessions) I ran the reconnect at the density that is asked for: three relays
of two cores, on three machines that also held the fleet and the engines, with 9 full devices. One run each. The load lasted 90 and 80 s in the first two
and 50 or 60 s in the rest, where the storm is thus a larger share of the p99.

| step | the others' visible p99, store | all current | connections lost |
| --- | --- | --- | --- |
| as it was | 21 s | 95 s | 3,681 |
| devices say which writes are queued; twice the pace, which follows the relay that lags most | 3.4 s; with the shorter load 8.6 s | 64 s; 65 s | 6; 1,025 |
| turnstiles wait for the run queue to drain | 3.7 s | 61 s | 6 |
| so do waves; a greeting no longer looks at all circles; a jump keeps its socket | 2.7 s | 59 s | 6 |
| the fleet's threads each have their own rosters (5c0233d, 0f6295b) | 0.93 s | 57 s | 6 |

- **The relay's guess was wrong too often.** Its waves were only 200 ms behind while writes took 30 s to be saved. A device that lost its
  connection, or wrote within two seconds of emptying its outbox, counted as returning, and each refusal prolonged that. The device knows
  which writes it made offline, so now it says. A liar gains nothing that waiting two seconds did not give it.
- **The pace is now both fixed and adaptive.** Every entry carries its relay's lag to the sequencer, which answers the objection that a fast
  relay lets in what a slow one cannot pass on. Lag rarely reached its 200 ms in these runs, so its effect was not measured apart.
- **The turnstiles did not do what I thought.** A probe task showed 5,000 tasks in the run queue and waits of up to 1.8 s. It was the same mistake as
  with the waves: yielding lets 61 tasks go, and each admitted device makes more work than that. They now look at the queue's depth, and
  in the storm it stayed at a few hundred tasks and mostly under 60 ms.
- **The last two seconds were the generator's.** Full devices had their verdicts in 0.3 s while light ones took 5 s to save. Revoking 2,000 users
  closes 3,400 circles' epochs, and a light device wrapped each new key while holding a lock that its whole process needed.

**What remains.** With 300 full devices on eight machines the same run had a p99 of 35 s, and 19 s at three eighths of the pace. Their cores were
saturated and the relays' were not. A relay with few sessions lets in more than its devices can fold, and no relay sees that. A cap on each device's
share would, but it would also slow one large outbox in a small store tenfold, so it is left to the operator's setting. Devices reporting how far
behind they are is the design to try next.
