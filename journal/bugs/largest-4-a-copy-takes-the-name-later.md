# largest-4: a late reference reached a new row of a copy that took its parent's name in a later migration

Status: fixed.

**How it showed.** A device that was offline inserted a child of the row 1, which another deleted. One migration copied the parent table. A second dropped the table and gave the copy its name. A third inserted a row, which got the key 1.
The late insert applied, as a child of that row.

**The cause.** [The fix of largest-2](largest-2-retired-keys-of-a-replaced-table.md) passed retired keys on only to a table that the dropping migration had created.

**The fix.** They also pass to an older copy, if a migration has read the dropped table since the copy was created. The dropping migration's own rows follow them too.

That left two routes. A row that the copy got before it took the name could have a deleted row's key. And no keys passed to a new table that was filled from the copy, if the copy stayed.
`migrate` now refuses the migration that replaces a referenced table in either way (`migrate/earlier_copies.rs`). Its message says to make the new table and fill it from the old one in one migration. The refusal is no rule of the fold.

Two other remedies were weighed, and not built. Numbering every table after the keys of those that filled it would differ from SQLite in ordinary migrations.
Making every late reference lose once its parent's table has been replaced would lose honest writes.

**The tests.** In `rows/tests/fold/retired_keys.rs`. The two cases of `a_late_reference_reaches_no_new_row_by_whatever_route_its_parents_rows_were_copied` that use two migrations applied as above without the fix.
`a_late_reference_reaches_no_row_that_a_copy_got_before_it_took_its_parents_name` has eight routes that are refused, and seven that are not. Without the refusal, the late insert applied in just those eight. It follows the message's advice after each refusal.

**The cost.** The passing of keys is part of the rules of the third mark, which no release has had without it. The refusal goes by the text, so it also comes where no row has ever been deleted, and no comment lifts it.
An earlier insert counts as leaving out the key if a column that it names has been renamed or dropped in a migration since.

**What it does not cover.** A key that a migration gives is its author's choice, as in any table. An expression that only turns out to be NULL counts as such a key.
A table that is created again empty starts from 1, [as in SQLite](largest-2-retired-keys-of-a-replaced-table.md), even if a later migration fills it from a copy.

**Attacked.** Staged, and held: a copy that is renamed or rebuilt before it takes the name, an insert behind `WITH`, and a quoted name with its schema. A migration cannot read a view. A copy of a copy got through, and so did one that the last migration renames: see [owed-3](owed-3-a-copy-of-a-copy.md).
