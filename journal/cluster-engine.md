# etcd for the order, PostgreSQL for the history

**Problem.** The pairing had been chosen from an earlier experiment on each engine alone, with a stub for the archive. It had to
save in 50 ms at the 99th percentile at 400 writes a second, and take 20,000 a second, as a whole.

`cluster_load 300 RATE`: 300 devices with keys and sockets, signing 100-byte writes on a schedule for 10 s, spread over three
relays. All nine nodes shared one disk and 32 cores with compilers (load 65 to 100), at a raised priority.

| writes a second | saved: median | 99th percentile | |
| --- | --- | --- | --- |
| 400, three runs | 10 to 12 ms | 25, 31, 32 ms | a bare `fdatasync` beside it: 1.9 ms, and 10 to 12 ms |
| 400, the first run, at load 100 | 14 ms | 54 ms | |
| 20,000 | 39 ms | 101 ms | 320 entries an append; the archive was level 3 s later |
| 40,000 | 689 ms | 1.7 s | a queue built up, and all were saved: the limit was about 33,000 |

The fleet, with 600 devices and churn at 400 a second, had a median of 16 ms and a 99th percentile of 104 ms, at load 65. So the
rate is met, and the latency is met by bare devices and not yet shown with the fleet on a quiet machine. Nothing pointed at the
pairing, so I built no alternative.

## Hedging, not timeouts

The earlier experiment got short gaps from 500 ms timeouts. But a timeout short enough for a frozen leader never lets a slow disk
finish. A request is instead sent to the next member too after 200 ms, or three times the recent mean, and the first answer counts.
So an append must be safe to arrive twice: when its condition fails, the same transaction reads the batch back to compare it. One
member's damaged value counts as that member's failure, and stops the store only if all three have it.

## Reads from any PostgreSQL node

Reading only from the primary would be simpler, but then a relay could not open a store, nor a device that is far behind connect,
during a failover. Every answer from the archive says how far that node has got, and the tail carries on from exactly there. If it
has been trimmed past that point, a node that is further on is asked, and failing that the read is an error.

Checkpoints, floors and receipts have no position to go by. Each change to them raises a counter that is copied to etcd before the
call returns, and a read demands that count of its node. That costs one etcd read for each read of the archive. I first left
snapshots out, since an old one is harmless; the contract suite then failed on a busy machine, where a standby gave the previous one.

## The bound with no archive

etcd's own quota is the wrong bound: at it, etcd refuses every put, the leases and Patroni's leader key among them, and the archive
could then not come back to relieve it. Relays stop appending at a quarter of the quota, by what etcd reports as in use. It is one
bound for all stores, so one busy store can make the others wait.

## What went wrong on the way

- On a new cluster, a read could arrive before any relay had made the tables. A read now has them made.
- Copying a store by appending it let the running relays open it half done, and a gap that trimming had left would have looked like
  damage to them. I found that by reading. A copy now goes straight to the archive.
- The test of a standby that is behind paused its replay with `pg_wal_replay_pause()`, and failed once: Patroni resumes it within a
  second. It now freezes the replaying process.
