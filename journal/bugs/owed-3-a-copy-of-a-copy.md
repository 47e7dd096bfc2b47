# owed-3: a late reference reached a new row of a copy of its parent's copy

Status: fixed.

**How it showed.** As [largest-4](largest-4-a-copy-takes-the-name-later.md), if the table that took the parent's name was a copy of a copy, or was filled from a copy that the same migration renamed.

**Cause.** The refusal looked for the name of a first copy in the last migration's text.

**Fix.** It follows what migrations have read, through any number of tables (`copies_of` in `migrate/earlier_copies.rs`). The search of the text is gone. It is still no rule of the fold.

**Test.** Four routes of `a_late_reference_reaches_no_new_row_of_a_copy_that_was_made_in_several_steps`, in `rows/tests/fold/retired_keys.rs`, failed without the fix.

**Cost.** A table counts as a copy of any that a migration has read since it was created. So `migrate` refuses a few more replacements of a referenced table. Its message says how to write them.

**Attacked.** Five rebuilds that copy a parent out and back in one migration were staged, among them with a temporary table, a filter and a `GROUP BY`. None is refused, and a late reference reaches no new row after any (`a_parent_may_be_rebuilt_by_way_of_a_backup_in_one_migration`).
