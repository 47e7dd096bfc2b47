# K93: a cluster saved nothing for 26 s after a power cut, and for 4 s after a one-way cut

Status: open.

**Found by** [a check on separate machines](../checks-of-formats-5-and-6.md), and [a run of the cluster's tests](../cluster-takeover.md) on a busy machine. Each showed once, and no write was lost.

**How it showed.** After the power cut, one PostgreSQL node inspected its disk for 20 s, found no position, and then caught up.

**Cause.** Those 20 s match `answerPatience` in `deploy/postgres/inspect.go`. A node replays its WAL, and then waits that long for its server to answer. A server whose WAL ends before its pages do never answers, so the disk counts as damaged and is rebuilt.
That is from reading the code, since the run's logs were not kept. Why that WAL was short is not known. Nor is the cause of the second stall, which twelve more trials did not repeat.

**Fix.** None was built. A shorter wait would take a sound disk on a slow machine for a damaged one, and that disk may have the only copy of the last changes.
The server's log says when it has reached a consistent state, so the node might tell the two apart by that. It would first have to be shown that this line always precedes the one that the node waits for.

**Test.** None, since neither stall can be staged.

**Cost.** None.
