# Large writes on bad links

**Problem.** A write went as one message. Two kinds of link never carried one, and each such write blocked all later ones.

- A link that pauses for 2 s in every 10. The device gave a silent relay up after 1.5 s, and each new connection started the write again.
- A link of 12 kB/s. By reading: the device's acknowledgements waited behind the write, so the relay's window closed and it fell silent too.

**Chosen.** A write's sealed parts go in pieces, each of which the relay answers with how much it has. That is a sign of life, it leaves room for acknowledgements, and it lets a new connection
skip ahead. While pieces are unanswered the device bears 5 s of silence, as it does under a backlog. Sealing is deterministic, so the upload is named by its hash, and the device stores nothing.

| one run each, with a following command line behind a proxy | before | after |
| --- | --- | --- |
| 1.5 MB at 100 kB/s, with pauses; the link needs 19 s | pending after 95 s: 9 connections, 7.2 MB sent | saved after 19 s: 1 connection, 1.5 MB |
| 1.8 MB at 12 kB/s; the link needs 150 s | not run here | saved after 154 s: 1 connection, 1.8 MB |

| option | why not |
| --- | --- |
| Only wait longer | It mends the first link and no other, and a dead relay would be left later. |
| Cut the encoded message into pieces | Its header changes with each try, so a rebuilt write would share no piece with the last. |
| Ask first how much the relay has | That is a round trip for each large write. The first pieces ask by themselves, and cost at most 64 KiB. |
| Keep uploads in the engine | They would outlast a relay and be shared in a cluster, at the price of writing each twice. |

**A wrong guess.** The window first kept its size after a refusal. It had grown to hold the whole write, which was then sent again before the relay could say that it had it.

**Limits.** An upload starts again if its audience's key changes, if its relay restarts, or on another relay of a cluster. A checkpoint's chunks and a roster change's wraps still go whole,
and a download that is cut starts its entry again.
