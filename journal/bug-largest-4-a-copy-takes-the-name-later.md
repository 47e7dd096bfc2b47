# largest-4: a late reference reached a new row of a copy that took its parent's name in a later migration

Status: partly fixed.

**How it showed.** A device that was offline inserted a child of the row 1, which another deleted. One migration copied the parent table. A second dropped the table and gave the copy its name. A third inserted a row, which got the key 1.
The late insert applied, as a child of that row.

**The cause.** [The fix of largest-2](bug-largest-2-retired-keys-of-a-replaced-table.md) passed retired keys on only to a table that the dropping migration had created.

**What is fixed.** They also pass to an older copy, if a migration has read the dropped table since the copy was created. The dropping migration's own rows follow them too.

**What is not.** A row that the copy gets before the migration that gives it the name can still have a deleted row's key. Nothing says at that time that the copy will take the name. Two remedies were weighed, and not built.
Numbering every table after the keys of those that filled it would differ from SQLite in ordinary migrations. Making every late reference lose once its parent's table has been replaced would lose honest writes.

**The tests.** In `rows/tests/fold/retired_keys.rs`. The two cases of `a_late_reference_reaches_no_new_row_by_whatever_route_its_parents_rows_were_copied` that use two migrations applied as above without the fix.
`a_late_reference_reaches_no_row_that_a_copy_got_before_it_took_its_parents_name` is expected to fail.

**The cost.** It is part of the rules of the third mark, which no release has had without it.
