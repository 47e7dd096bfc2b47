# owed-6: a circle table could not take the name of a view that listed all of its columns

Status: fixed.

**How it showed.** A view selected every column of a circle table by name, to prepare apps for a rename. `migrate` refused that rename. In a store that had already made it, every statement on the table failed as `SqlNotAllowed`.

**Cause.** The fix of [owed-1](owed-1-a-table-takes-a-views-name.md) knew only `SELECT * FROM TABLE` as a view that hides nothing.

**Fix.** A plain list of all the table's columns counts too, in the order in which it got them, and so does `main.TABLE` (`selects_all_of` in `migrate/replaced_views.rs`).

**Test.** `a_table_may_replace_a_view_that_has_hidden_nothing_of_it`, in `rows/tests/fold/sandbox.rs`, failed without the fix. The test of owed-1 has four more lists that must not pass.

**Cost.** None. A list with an alias or a qualified name, or in another order, still counts as showing less.

**Attacked.** Over twenty views were staged, with columns that are added, dropped, renamed or swapped, keywords and quoted names in the list, and clauses after it. The fold refuses some of those migrations anyway.
Two showed a hidden column, which is [owed-8](owed-8-a-listed-name-that-is-a-string.md). None showed a hidden row.
