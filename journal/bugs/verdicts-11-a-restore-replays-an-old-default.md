# verdicts-11: a restored delete repeats its old `SET DEFAULT`

Status: fixed.

**Found by.** Independent testing of verdicts.

**How it showed.** A bed that had moved to another ward went to the pool.

**Cause.** Conflicts kept the action as its author's own update.

**Fix.** They leave it out, and a restore or a retry runs it on today's rows (`capture/defaults.rs`).

**Test.** `attacks/lost_predecessors.rs`, `a_restored_delete_sets_the_defaults_of_the_children_that_its_row_has_by_then`.

**Cost.** None measured.
