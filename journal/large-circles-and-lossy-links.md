# Three waits that the relay caused

All three were [timed against 52ec8ed2](figures-after-format-7s-speed-work.md#every-run), together with the other speed changes.

## A window that took loss for a queue

At 300 ms, 2 Mbit/s and 3% loss, catching up on 1 MB took 2.8 times a bare download. The window aimed at 250 ms beyond a round trip, and shrank whenever a probe took longer.

I first tried options on a model, in which each loss delays a packet by one and a half round trips. The figure is the share of that link that was used.

| option | share |
| --- | --- |
| as it was | 0.37 |
| a probe is overdue only after two more round trips | 0.38 |
| shrink only as far as the best probe of 10 round trips says | 0.53 |
| both | 0.70 |
| both, with 20 round trips | 0.74 |
| take off each delay what a recent probe did not have | 0.62, and it overfilled clean links |

**The model misled.** Over real TCP the best of those took 11.3, 12.2 and 19.0 s, against 11.2, 14.4 and 15.6 before, and 6 for a bare download. A trace showed what the model lacks: TCP's slow start.
The first 64 KiB took three round trips, so the window fell to 20 kB at once, and then few probes were quick enough to let it grow.

So the target is now three round trips, between 250 ms and a cap. These are the window alone over real TCP, in 12 runs each on a busy machine. A bare download took 5.3 s.

| cap, ms | round trips judged | median, s | range |
| --- | --- | --- | --- |
| 250 (10 runs) | 20 | 9.5 | 7.2 to 12.5 |
| 600 | 20 | 7.0 | 6.6 to 8.5 |
| 750 | none | 7.0 | 5.7 to 9.9 |
| 750 | 5 | 6.7 | 5.7 to 8.7 |
| 750 | 20 | 5.9 | 5.4 to 9.1 |
| 1,000 | 20 | 6.0 | 5.3 to 7.1 |

I chose 700 ms and 20. **It costs** a far device that writes during a download: its answer waits up to 700 ms behind data, and in the model about 2 s at worst under loss. Up to 83 ms of round trip the target is unchanged.

## A large circle

One circle of 3,000 readers at 200 writes a second collapsed, where the store did not. Each write walked all members twice: to note their activity, and to put them ahead of the round.
Then each reader had each write checked against the roster, copied and encoded.

A circle of over 512 members is now noted once, and left to the round. Access is checked once for each run of writes to a circle. Readers who see the same writes whole share one message.
Keeping each write's encoding in the tail would have served laggards too, but it doubles the tail's memory for all circles, and nearly all are small.

That alone did not end the collapse. The circle's writers raced to open its epoch, every reader fell behind once, and the rate that backlogs share sank to 16 MB a second, below the live stream.
The relay used half a core meanwhile.

## An upload that held up writes

Chunks were charged to their user's rate of saved entries, and waited in the session's read loop. They now have a bucket of their own, and wait in the task that stores them.
A member can therefore make the disk take twice her sustained rate. On a slow uplink a write still waits behind the chunks that are already in the socket.
