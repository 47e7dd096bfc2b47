# last-2: `voided restore` brings back nothing if one row's parent cannot come back

Status: fixed.

**How it showed.** In the promise check's seed 7811, a reset took 388 rows of a circle. `voided restore` failed with `ParentMissing`, and wrote none of them back. All stayed listed, so no content was lost.

One of the voided writes had changed a row's key. The reset brought back the row with the old key, which has the same unique value, so the row with the new key had no place. A voided child referenced the new key.
[The guide](../../docs/guide/recovery.md#a-key-that-nobody-has) says that a row which breaks a rule stays listed, and the others come back.

**Cause.** `restore_voided_rows` (`api/resets.rs`) splits a write that breaks a rule, and passes over the row that does. It caught only the errors of `queue_draft`.
A missing parent is found one step earlier, by `LooseRows::draft`, whose error ended the whole command.

**Fix.** The error of `draft` is handled like that of `queue_draft`. The child stays listed, and is tried again if other rows come back.

**Test.** `a_voided_child_whose_parent_cannot_come_back_keeps_no_other_row_out`, in `attacks/last_copies.rs`, failed without the fix.

**Attacked.** On the command line it held for blocked parents, their descendants, children that had been given another parent, cycles, and deleted parents in the store.
It broke if a later migration had added a reference by which a voided row named another audience. That row is now passed over too, and the last test in the same file failed without that.
Seed 7811 held when it was run again, but left no voided row.
The second half was then attacked with nine other later migrations, in `nor_does_one_that_breaks_any_other_rule_which_a_later_migration_has_added`. They add checks, a unique index, a formula or an index that fails on the row, and references to a column that it changes, or drop its table. The other rows came back each time, and every write applied.
