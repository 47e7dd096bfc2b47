# owed-8: a view that hid a column passed for one that listed them all

Status: fixed.

**How it showed.** One migration created a view that listed a circle table's columns, with `"z"` in the place of `y`, and then renamed `y` to `z`. The view showed the string `z` there. The table could later take the view's name, and an app's statement then read the hidden column.

**Cause.** The fix of [owed-6](owed-6-a-view-that-lists-every-column.md) compared the list with the columns' names at the end of the migration. But SQLite reads a name in double quotes that is no column's as a string, and `ALTER TABLE` rewrites the view to keep it one.

**Fix.** A list counts only if no `ALTER` follows the view in its migration.

**Test.** `a_list_of_columns_that_hid_one_does_not_pass_for_all_of_them`, in `rows/tests/fold/sandbox.rs`. Two of its cases failed without the fix.

**Cost.** An honest list that an `ALTER` follows in the same migration counts as showing less, as it did before owed-6.

**Attacked.** By someone who had not written the fix, and it held. Six more cases are in its test: an `ALTER` in lower case behind a comment, one behind an empty statement, a column that is added and renamed in later migrations, a former name in double quotes with and without a rename back, and a string in single quotes.
