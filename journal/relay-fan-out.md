# Fan-out: waves, not ticks

**The problem.** Every store write goes to every connected device. At 5,000 devices a core, one socket write to each
takes most of the 100 ms that commit → visible may take.

Measured with `examples/load`: 10,000 sockets on loopback without TLS, a relay with two threads in its own process, 400
signed writes a second on a fixed schedule, half to the store and half to circles of eight, for 10 s. One device in 16
decodes its blocks. The machine was shared (load average 10 to 25 on 32 cores), and each row is one run.

| design | blocks a second | saved p50, p99 | visible p50, p99 |
| --- | --- | --- | --- |
| one tick wakes every session (3b1ed6e) | 200,000 | 61, 130 ms | 113, 174 ms |
| the same | 140,000 | 49, 155 ms | 104, 211 ms |
| staggered waves (aa2ceab) | 200,000 | 7.6, 32 ms | 46, 96 ms |
| the same | 140,000, the default | 4.8, 28 ms | 47, 112 ms |
| the same, again | 140,000 | 5.9, 21 ms | 56, 120 ms |
| the same, 15,000 of 30,000 devices on three threads | 210,000 | 4.9, 21 ms | 50, 123 ms |
| the same, 2,000 devices | 140,000 | 2.4, 20 ms | 11, 31 ms |

**First: a tick for everyone,** as designed, with a gap that grew with the number of sockets. I expected the gap to be
the whole cost. But the relay's own metric said that an append took 15 to 30 ms, on a disk that took 1 or 2: each tick
put 10,000 tasks in the run queue, and the reader of a write, the sequencer and the reply each waited behind them. And
an entry that just missed a tick waited for the next *and* for its socket's place in it. Slowing the ticks did not help.

**Second: waves.** Each durable batch becomes a tick at once. Sessions are in 64 groups, which are woken one after
another at a steady pace, and each takes all the ticks that exist at its moment. The run queue holds one group, and an
entry waits for one round at most. Entries are still encoded once; a group shares one block, made by joining its
ticks' bytes. A device that is waiting for its own verdict does not wait for its wave.

This did not hold once a relay was behind its pace, and ticks have since given way to an index:
see [connection storms](connection-storms.md). Not polling a session's receiving half on every wave (850f514) took the visible p99 of a saturated
relay from 725, 625 and 670 ms to 649, 585 and 576.

**What limited it then.** A delivery costs about 14 µs, where an earlier experiment had 4.5 µs for the bare socket write.
`perf` puts 57% in the kernel, which on loopback includes the receiver's side of TCP; the rest is spread thin, with no
function above 4%. So at 5,000 devices a core both threads are saturated, and **p99 misses 100 ms** in most runs, by up
to a quarter. TLS was not measured here. Next to try: not polling a session's receiving half and its queue of replies on
every wave.

**Memory and reconnecting.** A connection took 9 kB when new, and 11 to 16 kB after the run, counting caches. 10,000
devices that connected at once, already current, were all welcomed in 0.9 to 1.4 s. The WebSocket library's read buffer
can take over the memory of a large message for good, so a socket holds on to such a message until after its next read.
