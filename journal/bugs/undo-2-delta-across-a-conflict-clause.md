# undo-2: an honest delta checkpoint can fail to load across a rebuild

Status: fixed.

**How it showed.** A device had two rows with one value. While it was away, one was deleted, and a rebuild made the column `UNIQUE ON CONFLICT IGNORE`. The delta checkpoint then failed as `BadCheckpoint`.
No row was harmed, but the device needed another load plan.

**Cause.** `Rows::refill`, in `rows/migration.rs`, makes unique indexes plain, so that older duplicates survive until the checkpoint has had its say. A constraint with a conflict clause is no index. The later duplicate was left out, even if it was the row that stays.

**Fix.** Such a row waits with those that a load lifts out of their table (`state/displaced.rs`). It is forgotten if the checkpoint has a record of its key, and otherwise put back at the end, with the columns that have been added since.

**Test.** `a_delta_checkpoint_loads_across_a_rebuild_that_adds_a_unique_constraint_with_a_conflict_clause`, in `crates/circlestore-rows/tests/fold/checkpoints.rs`, failed before the fix.

**Cost.** A delta checkpoint's new rows each take one more lookup, in a table that is nearly always empty. No format changes.

**Attacked.** [Random histories across an upgrade](../random-histories-across-an-upgrade.md) had such rebuilds, with a device that slept through them, and every load ended with the right rows. Which loads were deltas was not recorded.
