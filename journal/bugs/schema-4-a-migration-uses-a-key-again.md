# schema-4: a migration could give a new row the key of a deleted one

Status: fixed.

**How it showed.** A migration inserted a row without a key, and it got the key 1. Two devices deleted it, one of them offline. A second migration inserted another row, which also got the key 1. The late delete then applied to that row.
A late update changed it, and an undo of the first delete found the key in use.

**The cause.** A migration's keys followed the largest that the table had at the time. SQLite does the same, but not under `AUTOINCREMENT`. A device that has loaded a checkpoint has not seen the deleted rows, so no device could know better.

**The fix.** Each table's largest deleted integer key is state (`state/retired_keys.rs`). It is kept as the version of the empty key, so digests, checkpoints and purges treat it like any version. A migration's keys follow it, and follow the rows that the migration itself has deleted.
A rebuilt table keeps the count. Only tables without an audience column have one. A migration numbers no circle's rows, so circles, their replays and their secrecy are not concerned.

Logs have deletes from before the fix, and digests that were computed without their keys. So a delete counts only if its part has the new tag `RetiringChanges`, or if its migration has the new mark `rev1+r3`. Only such a migration follows the count.
A mark on migrations alone would not have done: the deletes before a store's first migration must count too.

**What was tried first.** Two fixes that need no new state were built, and run on six cases. Neither was kept.

- *The late change loses.* An update or a delete lost as `SchemaChanged` if a missed migration had numbered rows in its table, and no device could have made its key. That stopped every late delete.
  But a late insert that referenced the deleted row still got the new one as its parent. And a late update of a row that had never been deleted lost too, as would any to the rows that a store was founded with.
- *The schema's history keeps the count.* A migration's keys followed the number of rows that earlier migrations had listed in `VALUES`. That mended the case above and the late reference, and no other write lost.
  But a key was still used again if an app had chosen it, if its row had come from a query, or if it followed a device's key. Logs would have to be replayed by this rule for ever, beside the one that replaces it.

| case | as it was | the change loses | the history counts |
| --- | --- | --- | --- |
| late delete, key from `VALUES` | wrong | right | right |
| late delete, key from an app | wrong | right | wrong |
| late delete, key from a query | wrong | right | wrong |
| late delete, key after a device's | wrong | right | wrong |
| late reference to the deleted row | wrong | wrong | right |
| late update of a row that stayed | right | loses | right |

The fix gets all six right.

**The tests.** `rows/tests/fold/retired_keys.rs` has the six cases, eleven routes by deletes, rebuilds and renames in migrations, checkpoints, and older logs.
`a_late_delete_spares_a_migrations_new_row_also_on_a_device_that_loaded_past_the_first_delete`, in `circlestore/tests/attacks/checkpoints.rs`, goes through a relay.

**The cost.** Format 6 has one more tag for a part, and one more mark for a migration. An earlier build of format 6 takes a part with that tag for `Malformed`, so all devices of a store in format 6 must be updated together. Stores in format 5 are unchanged.
A write that deletes reads one record for each such table, and may write it. One deleted key for each table outlasts the retention. A migration that empties a table no longer numbers it from 1, unlike SQLite without `AUTOINCREMENT`.

**What it does not cover.** A key is not retired if its row was deleted before the fix, or by a write of format 5. No checkpoint has those keys, so devices could not agree on them. Nor is one within 2³² of the largest integer, which would leave no room for others.

**Attacked.** It made a table that is [seeded again](largest-1-a-table-that-is-seeded-again.md) miss its rows, and did not hold for a table that [another had replaced](largest-2-retired-keys-of-a-replaced-table.md). Both are fixed.
No two devices of one build disagreed. An author, an insider, an outsider and a loader were compared after cascades, `REPLACE`, spanning writes and writes that lost. So were devices after a lost migration, an undo, and a raise with a delete in the outbox.
After a relay's restore, the delete was given back, signed again, restated, or never came back. That found [an older bug](largest-3-own-spanning-write-passed-by-a-load.md). Hostile checkpoints, moves and trimming were only read.

The build from before the fix made folders, a log, a checkpoint and unsent outboxes, in formats 5 and 6. This one opened, loaded and replayed them to the same digests. A migration that the earlier build had queued keeps its mark, and so can still use a key again.
In format 5 the two builds went on agreeing. In format 6 the earlier one listed a new delete as `Malformed`, kept its row, and called itself current. It reported `Diverged` only at the next checkpoint, and an update did not mend it without `circlestore reload`.
Only a raise to a format 7, or a new version of the wire, would stop it by name. Neither was made, since format 6 is unreleased. [Upgrading](../../docs/operating/upgrading.md) says what to do.
