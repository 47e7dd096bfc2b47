# sweep-4: a renamed and rebuilt table could not be sorted by any column's number

Status: fixed.

**How it showed.** In seed 16294, one migration dropped a circle table's column, another renamed the table, and a third rebuilt it. `SELECT * FROM t ORDER BY 1, 2` then failed with `SqlNotAllowed`, although those two columns had not moved.

**Cause.** The fix for [sweep-1](sweep-1-a-sort-by-an-unmoved-column-is-refused.md) trusted no column of a rearranged table that had ever been renamed, since it might have taken another table's name. It did not ask whether it had.

**Fix.** That now holds only if another table has had the name (`was_renamed_to_a_used_name` in `schema/migrate/places.rs`). The rule judges only an app's statements, so no log replays differently.

**Test.** `a_renamed_and_rebuilt_table_may_be_sorted_by_the_number_of_a_column_that_has_not_moved`, in `crates/circlestore-rows/tests/fold/sandbox.rs`. It fails without the fix. It also checks that a moved column's number is still refused, and so is the first column's under a name that another table has had. The seed holds with the fix.

**Cost.** None.

**Attacked.** Staged in `a_number_does_not_pass_to_a_rearranged_table_that_takes_a_name_which_was_in_use`. It held for a name that a dropped or renamed table had had. It did not for a view's name, with or without a rebuild: see [owed-1](owed-1-a-table-takes-a-views-name.md).
