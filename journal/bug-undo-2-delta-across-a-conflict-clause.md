# undo-2: an honest delta checkpoint can fail to load across a rebuild

Status: open.

**How it showed.** A device had two rows with one value. While it was away, one was deleted, and a rebuild made the column `UNIQUE ON CONFLICT IGNORE`. The delta checkpoint then failed as `BadCheckpoint`.
No row is harmed, but the device needs another load plan.

**Cause.** `Rows::refill`, in `rows/migration.rs`, makes unique indexes plain, so that older duplicates survive until the checkpoint has had its say. A constraint with a conflict clause is no index. The later duplicate is left out, even if it is the row that stays.

**Fix.** None has been tried. Such rows could wait with those that a load lifts out of their table, but they would have to follow any later migration in the same load.

**Test.** `a_delta_checkpoint_loads_across_a_rebuild_that_adds_a_unique_constraint_with_a_conflict_clause`, in `crates/circlestore-rows/tests/fold/checkpoints.rs`, is expected to fail.
