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

## Memory and reconnecting

A connection took 9 kB when new, and 11 to 16 kB after the run, counting caches. 10,000
devices that connected at once, already current, were all welcomed in 0.9 to 1.4 s. The WebSocket library's read buffer
can take over the memory of a large message for good, so a socket holds on to such a message until after its next read.

## Third: not waking the sessions

At 5,000 devices a core, over TLS, the p99 was still 130 to 170 ms on virtual machines. The relay's processor time divided by its socket
writes gave 8.6 µs of its own and 13 in the kernel. No function of ours was above 2%. Each was the first to touch some part of one
session: its future, two channels, a lock, a waker, the scheduler's state. A session runs ten times a second, so all of that is cold.

One embedded relay on two cores, 10,000 devices, `workloads/peak.toml`, 18 s. Three machines ran each row side by side, some twice.

| design | own µs a delivery | kernel | visible p99, ms | saved p99 |
| --- | --- | --- | --- | --- |
| each session is woken | 8.4 to 9.4 | 12 to 13 | 133, 138, 146, 151, 166; once 463 with the host busy; once 87, at 4.7 µs | 6 to 13; 282 in the second |
| and huge pages | 6.7 to 9.0 | 12 to 14 | 116, 145, 153 | 8 to 14 |
| the wave writes to idle sessions' sockets | 3.4 to 5.1 | 9 to 12 | 117, 141, 147; at 100,000 blocks a core 92, 95, 95, 100, 102, 121 | 8 to 37 |
| **and offers its core after each group** (d48218f) | 2.7 to 4.9 | 9 to 12 | **79, 82, 84, 85, 91, 101** | 3 to 6 |
| and huge pages, and polling sockets eight times as often | 2.4 to 4.4 | 8 to 11 | 72, 90, 90, 92, 96, 108 | 3 to 6 |

An idle session leaves its cursor and its socket in a seat, 32 seats to a group. A wave looks the block up once for the group, and wakes
a session only for a roster change, a block over 64 kB, or a full socket. The simulation drives the same code.

- **Offering the core** matters because the wave makers never sleep. The sequencer's and the follower's threads, on the same two cores,
  waited out a time slice at each of a write's hops.
- **Circles' parts** at first still woke their sessions. With ten times the circle writes that was a third of all deliveries. Sending those from the wave
  too (a44d0c3) lowered the p99 in 15 of 16 alternating pairs, and its median from 237 to 184 ms. The price is a block that may have to be handed
  back to its session, when the socket fills between the two messages.
- **Huge pages were a wrong guess.** I expected the misses to be mostly of the TLB. The gain was within the noise, and the relay took 70 MB more.
- **So was steering the receivers' kernel work to other cores**, to imitate a network card. A bare C loop fell from 14 to 8 µs a write with it, but
  the relay gained 1 or 2, and in the cluster it overloaded the fleet's cores: a p99 of 496 ms against 113.
- **Not built:** our own TLS record layer, with keys laid out for prefetching. It could save 2 µs of 14, and would be cryptography of our own.
- **A review found a lost wake-up** (251c84a): two wave makers could serve one group out of order.
