# owed-1: a circle table took the name of a view that showed only part of it

Status: fixed.

**How it showed.** The view `shared` showed some of a circle table's rows. A migration dropped it and renamed the table to `shared`. An app's `SELECT label FROM shared` then returned every row.
So an admin who is in no circle could have an app publish what the view had held back. It was found by an attack on [sweep-4](sweep-4-a-sort-of-a-renamed-table-is-refused.md), and is older than that fix.

**Cause.** A view could take such a name only if it was the same view. Of a table, the rule asked only whether the name had shown that table before, and the view had.

**Fix.** `migrate` refuses it (`schema/migrate/replaced_views.rs`). A modified program can still send it, and the fold accepts it, since a log may have one. Every device then refuses each statement that has the name, as `SqlNotAllowed`.
That goes on if the table is renamed again and a view stands in for it. A view that just selected all of its table may still be replaced by its table.

**Test.** `a_circle_table_does_not_show_more_under_the_name_of_a_view_that_it_has_replaced`, in `rows/tests/fold/sandbox.rs`, failed without the fix. The next test shows that a view or a trigger which reads the name already kept the migration from applying.

**Cost.** A store that has such a migration cannot use that table until an admin renames it. Any word of a statement counts as the name, also a column's or a string. A process reads the migrations' text once more if a circle table has been renamed.

**Attacked.** Nineteen detours were staged, by copies, rebuilds, a second table, a stand-in, a harmless view in between and a search index. None showed a hidden row (`no_detour_brings_an_apps_notes_under_the_name_of_a_view_that_hid_them`).
A device that starts from a checkpoint refuses the name too. A new table may still take a view's name, and be rebuilt. But a view that listed all of its table's columns counted as showing less, which is [owed-6](owed-6-a-view-that-lists-every-column.md).
