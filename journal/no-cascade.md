# One relay's death brings down no other

**The problem.** With 150,000 devices on nine relays, one was killed. Each survivor then needed 18,750 connections, under a limit of 20,000 files, while `--max-connections` said 100,000.
They accepted until `EMFILE`. One could not dial PostgreSQL, took itself for cut off, and sent all its devices to the others. Separately, each relay had two pools of 12 for each PostgreSQL node, so 24 relays
were refused by a node that allows 200.

## Connections

A relay now works out its capacity when it starts, from its file limit and its memory (`server/capacity.rs`).

| choice | why |
| --- | --- |
| A reserve of 512 files and one in 64 | The mirror fetches up to 192 objects at once, the pools take 72, and 54 peers take two each. |
| 64 KiB of memory for a connection | A relay with 17,000 had 700 MB in all, which is 41 kB each. |
| Two limits: on sessions, and a little higher on all connections | With one limit, a full relay closed health checks too. The Helm chart's liveness probe would then restart it for being full, which is a cascade of its own. |
| The listener waits while 32 evicted connections are still open | An eviction only cancels a task. In a storm those tasks run late, and their files came out of the reserve. This is from reading the code. |
| A full relay stays ready | Some load balancers close every connection of a target that fails its check. A refusal with status 503 moves only the device that does not fit. |

A refusal costs a TLS handshake, where closing at once cost nothing. Handshakes are already paced, 16 for each thread in a round, newest first.

**The processor has no limit of its own yet.** A count for each core would be wrong by a factor of several, since a device in a pocket costs almost nothing and one on screen does not. Refusing by lateness is right only if
another relay has room, and a relay cannot know that, or name the other, before stores are placed. A relay that is short of processor sends larger blocks less often, and its engines have threads of their own.

**What is not shown.** At 150,000 devices on nine relays, [the cascade did not recur](one-lab-for-many-stores.md) with or without these limits, since each survivor needed slightly fewer connections than had caused it.
So that run shows only that they do no harm.

## PostgreSQL

The relays divide four fifths of `max_connections` by the number of leases in the roll (`archive/share.rs`). A relay starts with one connection in each pool, and grows once it knows both numbers.
With 20 relays whose reads all wait for a lock, the primary had 195 of their connections before, which is all that it would give, and 145 after. That is one run of each, of the test `connections`.

- *`deadpool`'s own `resize`* was read and not used. When a pool shrinks while it has fewer connections than its new size, it keeps all its old permits.
- *Growing past the share for a moment* would serve a burst better. But bursts come to all relays at once, as when one of them dies.
- *A pooler* is one more server to run, and must pool by session here, which bounds nothing.

The first two versions of the test passed without the fix. They opened stores that had no log, and opening one of those does not read the archive.
