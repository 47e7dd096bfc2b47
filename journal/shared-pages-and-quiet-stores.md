# The cost of one delivery

**The problem.** A relay spends most of its time on three things that grow with its devices: the blocks of a busy store, the parts of a large circle, and the heartbeats of quiet stores.
A mass revocation adds a fourth, the openings of thousands of circles' epochs.

Unless a row says otherwise, a figure is from one run on 32 cores of an AMD EPYC, over TLS on loopback. The host's other tenants disturbed some runs, and those are marked *noisy*.

## A large circle

**The limit** is the store's own fan-out: one socket write for each reader in each round, and no work for each write and reader.

A reader's message used to be found by listing its writes. Each was looked up, checked against the roster and compared, and a message over 64 KiB was encoded again for every reader.
Now the tail keeps running totals of each stream's bytes, so a page's end is a binary search. A reader whose only news is in one circle finds her message by its first and last position, in the cache that holds the store's blocks.
A reader with news in several gets a message of her own, copied together from writes that were encoded once.

| option | why not, or why |
| --- | --- |
| Keep every circle write's encoding. | It doubles the tail, and nearly all circles are small. It is kept for circles of over 512 members. |
| Send a large circle as a second block. | It changes the wire and every reader, and saves only the copying for readers of several busy circles. |
| Share by the exact start and size of a page. | Laggards begin at different places, and never meet. With over 32 readers, a page that cannot reach the head now ends at a multiple of its size. |
| A cache of 16 messages. | Laggards push out the live ones, and a small store keeps 16 large ones for good. The cache now has 4 KiB for each reader. |

The fast path also sends as much as the window allows, where it stopped at 64 KiB, and a page's messages go in one system call.

| 2,500 readers, 230 writes a second, one relay core | visible p99 in each run, ms |
| --- | --- |
| the store | 56; 61; 68, *noisy* |
| the circle | 72; 121; 141, *noisy* |
| the circle, with the relay paused for 1 s | 1,164, *noisy* |

The circle took 1.3, 2.0 and 2.1 times the store's wait, against a target of 1.5, for the same processor time. The cause of its longer tail was not traced.
These runs include the relay's new scheduler, and the two changes were not timed apart. The collapse that an earlier commit had, of 41 and 48 s, is probably the scheduler's to claim.

## The calm peak on one core

**The limit.** With `one-in-five` each of three relays has 2,000 apps on screen. A round is one socket write for each. With one core for each relay, the sessions' threads used 0.86 of it, and 62% of a relay's samples were in the kernel.
The median wait suggests a round of about 34 ms, so a delivery costs about 15 µs, of which the kernel takes 9. On loopback that includes the receiver's side of TCP.
With no cost of our own a round would take 21 ms. Saving has a p99 of 26 to 36 ms, so the best p99 here is about 45 to 50 ms.

**The target of 50 ms is missed.** The p99 was 75 ms, with a median of 24 ms and no violation.

- **First attempt: the fleet's wake-ups.** On loopback a relay's write wakes the thread that reads it, and the relay pays for that: 11 to 18% of its samples, in two profiles on a busy machine. No phone causes this.
  The fleet's threads now sleep for 0.2 ms before they wait on their sockets, and the share was 7.5%. This is a change to the measuring tool. It is no gain of the product's, and it adds up to 0.2 ms to each measured wait.
- **Second attempt: less work for each delivery.** A round no longer visits empty slots or lists a circle's writes, and a block of over 8 KiB no longer takes a second system call. Deciding what to send is now about 3% of a relay's time.

What is left of our own third is spread over the WebSocket, the TLS session and its key, none above 3%. Each is the first touch of memory that has gone cold since the last round.
Only a record layer of our own would lay that out better, and it would be cryptography of our own.

## Apps that are opened together

**The limit.** 23,899 apps are sent 11.6 GB. Encrypting and copying took about a quarter of the relays' 6.6 cores.
Half were current after 4.9 s, 90% after 9.2 s, and all after 13.2 s (*noisy*). **The target of 5 s is missed,** and shared pages did not visibly move it.
The rest of the profile is flat: two greetings, a request for each circle, and heartbeats to those that wait. So an app must be sent less and asked less. Nothing of that was built.

## Heartbeats

**The wrong guess** was that the socket writes are the cost. With 6,000 apps in 1,000 stores a heartbeat cost a relay 65 µs, of which the write was about a quarter.
The rest was waking each store four times a second, on two sets of threads.

| option | why not, or why |
| --- | --- |
| Wake all stores on a common tick. | It saves only the threads' wake-ups, about a fifth. |
| Send fewer heartbeats, and leave devices' patience alone. | A pause of half a second would then disconnect idle devices. |
| Slow each session by itself. | The store would still wake four times a second. |
| Built: a store in which nothing has happened for 1.5 s sleeps from one heartbeat to the next, 1.5 s apart. | A third of the writes, and a third of the timers. Any message from a device ends it. |

In that design a device bears five heartbeats' silence after a heartbeat, and three once it has sent anything. So a device that writes gives up a frozen relay within 1.9 s, as before, and an idle one within 3.1 s.
A store slows down only while its engine vouches for its stream, which a cluster's is meant to do.

**It failed, and was taken back.** It passed a test on an engine in memory. On a real cluster with 9,000 apps in 600 stores, nothing slowed down:

| | TCP segments a second | the relays' cores | etcd's |
| --- | --- | --- | --- |
| before | 48,374 | 0.73 | 0.73 |
| with it | 48,554 | 0.79 | 0.85 |

The heartbeats and their acknowledgements explain about 36,000 of those segments. The rest, and etcd's work, suggest that the followers still ask for each store's head at every beat, so that the engine does not vouch for these streams.
That is a guess, and the first thing to check, since it would also be much of the cost. The design is in [quiet-heartbeats.patch](quiet-heartbeats.patch). **The target of 1.5 cores for 30,000 apps is not met.**

## Openings after a mass revocation

Writers race little. With 400 of 2,400 users revoked, 760 epochs were opened, and 255 entries were refused for an old key or roster.
But the fleet's light devices lack the larger race, which came from reading. In format 9 every device opens an epoch in each circle that a revoked member was in, so that she may erase its keys.
Each waited up to 10 ms for each device of the circle. So all of them would send within half a second, while a relay takes longer than that to show them the first.

A device now also waits up to 10 ms for each device that the largest unsettled revocation has ended, beyond 32, and a minute at most. It no longer looks at all its waiting circles again whenever one of them changes,
which was quadratic for a supervisor. Neither change has been measured, since that takes thousands of full devices.

| not built | why |
| --- | --- |
| A reservation for every circle. | It costs each racer a round trip through the sequencer, at the worst moment. |
| The revoker opens her circles' epochs. | An admin is in few of them. |
| A revocation makes a device review only the revoked users' circles. | A revocation can also put others on hold, and make an heir a manager. The review happens once for each revocation, and a mass revocation touches most circles anyway. |
