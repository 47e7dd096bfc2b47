# Which relays a store lives on

## The problem

Devices picked a relay at random, so every relay followed almost every store. Each watched all of etcd, kept a link to every other,
and polled etcd and PostgreSQL at a fixed rate. An added relay gave more connections, and repeated all the other work.
With the same 1,000 stores, 24 relays and their etcd used 5.2 times the processor of three when idle, and 2.2 times under load.

## The options

| question | chosen | not chosen |
| --- | --- | --- |
| who assigns stores | Nobody. Each relay ranks the leases in etcd by a hash, so all agree without a message. | A table in etcd can follow load exactly. It needs a leader, a write for each move, and a repair after a loss of etcd. |
| what is placed | One of 4,096 shards, which are prefixes of the store's id. A relay watches the ranges of its shards. | A watch for each store makes each opening wait for etcd, and leaves the archiver blind to stores that nobody has open. |
| how many relays | Three, and one for each 512 devices of a larger store. A cluster of three works as before. | With one, each failure is a cold opening of all its stores. |
| how a device asks | In its URL, so that the answer comes before the challenge. A relay that sends it away has checked no signature and opened no store. | In the greeting it costs a round trip, and a signature on both relays. |
| whom a device believes | Directions that came over TLS, and lead to TLS. Its own list stays in every round. | Signed directions need a key for the cluster, which devices would have to be given. |
| behind a load balancer | A device is redirected only if it dialled the relay's own address, or the operator gave `--url`. | Redirecting by default sends devices to addresses that they cannot reach. |
| polling | All relays share the budget of three. A relay with writes to handle renews its lease more often than an idle one. | Longer pauses for all would slow the failover of the usual three. |
| links between relays | Opened when needed, and pinged only when an answer is late. | A standing mesh costs the square of the relays. |

Placement decides no answer. Any relay still serves any store, and etcd's transaction still decides each append.

## What was measured

`./run stores --size relays`: 1,000 stores, 4,000 devices, and 1,000 writes a second. Each is one run on a busy machine, so the cores count and the waits do not.

| cores of the relays + etcd | 3 relays, before | 24, before | 24, after |
| --- | --- | --- | --- |
| idle, seconds 10 to 20 | 0.40 + 0.37 | 2.40 + 1.59 | 0.47 + 0.43 in one run, 1.13 + 1.31 in another |
| under load | 1.41 + 1.77 | 4.36 + 2.71 | 1.95 + 2.00 |
| the relays' memory under load | 827 MB | 5,121 MB | 1,554 MB |

The target was 1.5 times the cores of three. Under load it is 1.2 times. Idle it was 1.2 times in the run whose stores had been quiet for three minutes,
and 3.2 times in the one where they had been quiet for one. That second run may still have been trimming its founding, but nothing was profiled.

The first of those runs gave no figure under load. Its one generator process was starved, and made writes up to 85 s late. Four stores had not caught up when it
ended, which the checker counted as 77 violations. The second had seven generator processes, and none.

`--size moving --relays 6` has 12,000 devices in 200 stores, freezes one relay for 4 s, and drains another. It ran twice, with no violation.
On a machine with ten times more work than cores, most stores had a wait of a minute. On a calmer one the longest wait was 2.6 s, and the longest to save a write was 0.8 s during the drain.

## What is not known

- The waits on machines that do nothing else, and whether the old code stood an overloaded machine better.
- Zones have only unit tests of the ranking. Nothing has run with a delay between zones.
- The thresholds for a relay that is short of processor were reasoned, and no run has reached them.
- Three relays were not measured again afterwards.
- Sixty relays in three zones have since run [on separate machines](six-hundred-thousand-devices.md).
