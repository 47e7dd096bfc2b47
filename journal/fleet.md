# The fleet, and what it found first

**The problem.** At full size every store write goes to 30,000 devices: about 7 million deliveries a second. A load
generator that verified or recorded each one would need hundreds of cores, and would measure itself.

All figures here come from a 32-core machine that others kept at a load average of 60 to 140, where a run got two or three
cores. **Its latencies mean nothing**, and none is quoted as a result. What follows rests on counts, and on shares of a profile.

## Recording deliveries without recording each

A light device hashes each message. The first in its thread to meet a block verifies and opens it, and the rest only check
that it starts at their cursor. The history keeps each distinct block once, with its positions and a count of arrivals for
each 100 µs. The checker compares each distinct block with the log, and each device's last cursor with the log's end; together
that proves every delivery. Circle parts have few readers, and are recorded one by one. One run of 3,000 devices checked
and timed 21.7 million deliveries this way.

The log is read back by a founder who stays in every circle, so the truth does not come from the acknowledgements under test.

Wrong guesses:

- *Most blocks are the same bytes for everyone.* Not for busy writers: a device that awaits a verdict is sent its own block at
  once. At 20,000 writes a second, 100 devices on one thread needed 93 s for 8 s of load. Entries are now also checked once a
  thread however they are cut, and threads follow the write rate. With 50 devices that gave about 4,400 writes a second on the
  two cores that the run got, the relay using 0.21 ms of processor time for each. **20,000 a second is not shown.**
- *Light devices need no checkpoints.* In a mass return they replayed, on the same threads as the devices that had stayed,
  whose p99 was then the generator's. They now download the offered chunks, on threads of their own (8d086e0).
- The first run reported 74 violations, all mine: the checker wanted writes from before a light device's starting cursor.

Building goes through the real protocol, a phase at a time against one copy of the rosters. 18,000 devices took 47 s to
enrol, 8,000 circles 12 s, and 2 million rows 12 s, on that machine. That run was stopped for want of disk, and a second, with fewer
rows, ran out of time before its report. [Later runs](scale.md) went further.

## A device revoked in mid-jump lost its verdicts

The mass return with a revocation left one full device with 33 writes saved and never decided. It had sent its queue, begun to
jump by checkpoints, and was revoked before it landed; it purged at once and marked them `BadKey`. It now connects again and
replays up to its revocation (906b6bd). The regression test failed one time in five until the jump was made several round
trips long; then four times in four.

## Pages written for each live block

Forty full devices at 400 writes a second fell two minutes behind while using little processor time, on a disk that was
taking 300 MB a second from all its users. So I counted the frames of a device's write-ahead log by table. Each live block
wrote about 10 pages, and 3 were for the cursors: in a table without a rowid they overflow, and taking a fresh overflow page
rewrites the file's header too. With a rowid they take 1 (947af2f). Samples of 12 to 35 commits had 9.3 and 11.2 pages a
commit before, and 7.1 and 7.8 after.

What is left is still about 30 kB of disk for a write of 200 bytes, when blocks come one write at a time. Keeping the
transaction open across blocks and committing a few times a second would remove most of it. It is not built.

## Tried, and not kept

**Not polling a session's quiet halves.** Each wave also polled a session's socket and its two queues of replies: about 10% of
the relay's profile. 31606ee gave each a waker of its own. The kernel's work for a delivery is the same either way, so I took
it as the yardstick, with 6,000 devices over TLS. User time over kernel time was 1.22, 1.19 and 1.21 before, and 1.19, 1.11 and
1.19 after: about 2% of the whole. The cost was cache misses, and they moved to the flags. Removed in a768302.

**A faster verifier.** Verifying is about two thirds of the processor time of a catch-up (the thread that folds takes 58 µs an
entry, against plain SQLite's 26, and has no function above 7%). At best of 60 rounds, a strict verification took 53 µs, 49 with the
key already decompressed, and 40 with aws-lc. A quarter is not worth a second verifier, which the browser could not use and
which must never disagree with the first.

## Not tried, in the order in which I would

1. SQLite's own checkpoints run inside a commit, on the relay's writer and on each device. That may be why the benchmark's
   visible p99 is five to nine times its p50; I have not measured it.
2. A catch-up verifies a page and then folds it. The two could overlap.
3. A guard fails on any write to its circle, even one that cannot conflict. At the peak, light devices had 70 failed guards
   in 30 s for about 200 guarded writes, and 250 when the machine was slowest.
4. A circle write's overhead is 177 bytes on the way down, of which 64 are the signature, 28 the nonce and tag, and about 16 the
   block around it. Packing the flags would save about 6; reaching 160 needs a shorter nonce or ids as well.
