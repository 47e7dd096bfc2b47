# Thousands of stores on one cluster

**Problem.** A vendor hosts 5,000 agencies. A cluster turned away its 1,025th store, and 1,000 idle ones took 8.5 cores. For each open store, each relay had a watch,
four reads of the head a second, and a connection to the sequencer that pinged ten times a second. It listed the store in a lease that is rewritten eight times a
second. Each append was a transaction of etcd, and each store's archiving two of PostgreSQL.

An idle store needs nothing at all, so the floor is the cost of an empty cluster.

## What changed

| what | now | the alternative, and why not |
| --- | --- | --- |
| lease | It lists the stores that its relay *declines*: stopped, failed to open, or not open after 250 ms. | No list. A relay that restarts while PostgreSQL is down would then be chosen for stores that it cannot open. |
| links | One to each relay, on which stores take turns. | |
| watch | One on all batches. Eight times a second a read gives etcd's revision, which the watch must reach. | Trusting the lease. The watch has its own connection, which can hang while renewals succeed. |
| a quiet store | It asks for its head only while that check is overdue. With no live session it wakes every 10 s. | One beat for each relay in every engine. That changes the simulation's timing, and a folder's head costs nothing. |
| a new watch | It starts at the present, and each follower reads its head again, 120 to a transaction. | Resuming at the last revision, which can arrive as one huge message. |
| appends | Those that wait together are nested in one transaction, each with its own condition. | One flat transaction. A deposed sequencer's store would then fail all the others. |
| archiving | Sixty stores in a round. | |

Fencing is unchanged, since it rests on each append's condition alone. A greeting still waits for a linearizable read that began after it.

## Figures

`./run stores --set phase_seconds=5`, on an idle machine with 32 EPYC cores, which also ran the generator. The build had no LTO. Three runs of each, in turn; the table has the least and the most.
No run had a violation or a device behind. Times are milliseconds.

| | before, 1,000 stores | after, 1,000 | after, 5,000 (`--size vendor`) | target at 5,000 |
| --- | --- | --- | --- | --- |
| devices; writes a second | 3,000; 2,000 | the same | 14,000; 3,000 | |
| idle cores, relays | 4.7–5.1 | 0.13–0.15 | 0.30–0.43 | |
| idle cores, etcd | 3.8–4.0 | 0.37–0.40 | 0.40–0.59 | **0.5 together: missed** |
| cores under load, relays | 9.3–9.5 | 4.2–4.5 | 8.0–8.7 | |
| the same, etcd | 6.7–6.9 | 3.6–3.8 | 4.2–4.5 | |
| the same, PostgreSQL | 2.7–2.8 | 0.46–0.49 | 0.64–0.73 | |
| saved p99 | 20–24 | 11–14 | 15–21 | 50 |
| small stores' visible p99 while one adds 7,000 a second | 32–69 | 13–16 | 30–32 | 100 |
| a relay is killed: the longest wait to be visible | 719–1,545 | 880–1,053 | 775–2,173 | 3,000 |
| MB of all three relays, idle | 704–713 | 493–497 | 1,962 | |

The links, the watch and the archiving were not timed apart. PostgreSQL's row is the archiving's alone.

## What went wrong

- Every store's first append also puts the format's mark, if that is absent. etcd refuses a transaction that names one key in two puts, whatever their conditions. So stores that were
  founded at the same moment failed, and took the others in their transaction with them. The lab found it. A first append now goes alone.
- Trims cannot share a transaction with appends: an etcd over its quota refuses any that puts, and trimming is what frees it.
- An import moves a head with no batch, which only the old polling noticed. It now touches a key under the watched prefix.
- I expected the old design to miss the latency target at 1,000 stores, as it had on a shared machine. On 32 free cores it met it, at twice the processor time.

## What is left

- **Idle cost.** Most of etcd's 0.4 core does not depend on the stores: it is the same at 1,000 as in the best run at 5,000. Three relays renew 24 times a second and check their watches as often.
  The check could use the renewal's revision. The idle phase also comes within a minute of the founding, while each store still has a tail to list and to archive. Neither was measured apart.
  A second attempt had dozing stores wake on whole seconds, together. With 1,500 stores, in one run each on a busy machine, the relays took 0.21 core without it and 0.20 with it. It was dropped.
- Every relay still follows every store that has a tail, at about 120 kB each with its sessions. So more relays carry more devices, and no more writes. Keeping a store on a few relays was not built.
- In one run of three, a write beside the burst waited 0.9 s. That was not traced.
- One process can connect about 14,000 devices, so 600,000 need more machines.

## Not attempted

These come from reading the code. None was built or measured.

- **A store on a few relays.** Each relay's one watch brings it every store's batches, and `Upkeep::keep_open` makes it follow each. Keeping only a store's two best-ranked relays ready would
  remove the second cost, but only if devices went there too, which needs a redirect in the protocol. Measure the two costs apart first.
- **A machine with every leader.** A lease's 750 ms are counted only after etcd has elected a leader. A relay whose link is silent, and whose lease has not changed, could be passed over
  during the election. The append's condition makes a wrong guess safe.
