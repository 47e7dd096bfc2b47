# rekeyed-1: a late delete was `applied` to a row that had been copied, and had then gone with its parent

Status: fixed.

**How it showed.** A migration inserted parents and their children under new keys, and deleted the old parents. The old children went by `ON DELETE CASCADE`. A late delete or update of one was `applied`, and its copy stayed as it was.
So it was if a view under the table's former name read another view, which was then turned to a copy. And so it was if a view of a copy had a column with the name of the renamed table.

**The cause.** [The earlier fix](schema-1-copies-made-in-several-steps.md) saw only the statements that take rows from the table itself. It looked only at a view that had just been created, and took any of its words for a table.

**The fix.** A table counts as having lost rows when a table has from which deletes cascade into it, in any number of steps. A view counts as showing the names after its `FROM` and `JOIN`, and what those show in turn. It is judged again when any of those views is created.

**The tests.** `a_late_change_loses_if_its_rows_were_copied_and_then_went_with_their_parents` and `a_late_delete_loses_just_if_the_view_with_its_tables_name_has_come_to_show_a_copy`, in `rows/tests/fold/late_writes.rs`. Late changes applied on such routes without the fix.

**The cost.** It is part of the rules of the longer mark, which no release has had without it. A late write to a table that has been read and filled from a query also loses if the parent's delete reached no child.
A parent with an audience column counts whenever a migration changes its rows. A view that names its table only after a comma counts as a view of another.

**The second fix.** A view that selected from both the table and its copy still counted as showing the table. Now a late change also loses if, from the read on, any migration leaves the table's former name to a view that may show another table.
Any word of the view counts, so a subquery, a comma or a common table expression makes no difference. It holds for migrations with [the third mark](schema-4-a-migration-uses-a-key-again.md), and is one more kind of side effect in the folder.
A late write then also loses if the view only joins the table with an unrelated one. `a_late_delete_loses_if_the_view_with_its_tables_name_shows_both_the_table_and_a_copy` was expected to fail, and now passes.

**Attacked.** Three more routes got past the first fix, and are fixed under the same mark. A view was made before its copy was filled. A copy took the name of a view that the first view read. And a copy was inserted with a constant key, which an update then replaced.
Their tests are `a_late_delete_loses_if_the_view_with_its_tables_name_is_older_than_the_copy_that_it_shows` and `a_late_delete_loses_if_a_copy_of_its_row_has_got_its_key_by_an_update`.
Seventeen other routes were staged with a late delete, by generated columns, renames, and parents that were replaced, renamed or rebuilt. In fourteen it lost, and in three a migration was refused.

The second fix was read by someone else, who staged one case: a late delete past such a view, in a log from the build before it. This build replayed that to the same digest.
