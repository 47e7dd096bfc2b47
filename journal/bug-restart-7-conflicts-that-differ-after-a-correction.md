# restart-7: a circle's conflicts can differ after its correction

Status: open.

**How it shows.** About one in a hundred of the generated histories with crashes ends with other conflicts than it would have had without the restore. In those that were looked at, the circle's rows were right.
A conflict is left that had been restored or dismissed, or a row that had been set aside is there as an insert and its updates. Whoever restores such a conflict can bring back what had been dismissed, or apply a write twice.

**Causes.** Two were traced. A restore that finds a row in its way resolves nothing, and a correction dismisses only rows that were set aside and updates that found none (seed 2048).
And of two members who correct at the same time, the one who had read less can have the last word on a conflict (seed 2188). Others follow a second restore, after which nobody can tell who had read further (seeds 1092, 2063 and 3095).

**What was tried.** The changes for [restart-5](bug-restart-5-a-lost-write-meets-a-row-that-should-be-gone.md) and [restart-6](bug-restart-6-a-move-that-comes-back-loses-its-rows.md) made the rows right in these histories. Nothing was built for the conflicts.

**Test.** `a_conflict_that_had_been_restored_is_not_left_behind_when_a_row_is_in_the_restores_way`, in `attacks/restart_order.rs`, is expected to fail. `RESTART_SEEDS=FIRST..END` runs those seeds of `restart_histories.rs`.
