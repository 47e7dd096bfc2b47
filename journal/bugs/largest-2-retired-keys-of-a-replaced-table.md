# largest-2: a late reference reached a new row of the table that had replaced its parent's

Status: fixed.

**How it showed.** A device that was offline inserted a child of the row 1, which another deleted. A migration rebuilt the parent table by a join, and the next inserted a row, which got the key 1. The late insert applied, as a child of that row.

**The cause.** A copy from several tables makes another table, so [the retired key](schema-4-a-migration-uses-a-key-again.md) went with the old one. Late writes to the old table lose, but references follow its name.

**The fix.** If a migration reads a table, drops it and gives its name to a new one, the old table's keys are retired in the new one. That migration's own rows follow them too, once a query has filled the new table.
A table that is dropped and created again without its rows starts from 1, as in SQLite, and so does a copy that numbers all its rows.

**The test.** `a_late_reference_reaches_no_new_row_of_a_table_that_has_taken_its_parents_name_and_rows` is in `rows/tests/fold/retired_keys.rs`. Its first case applied as above without the fix.

**The cost.** It is part of the rules of the third mark, which no release has had without it.

**Attacked.** Staged: a copy by a union, a common table expression or a join with a table function, a copy out and back through a passing table, and a name in another case. All held.
A copy in one migration that takes the name in the next did not: see [largest-4](largest-4-a-copy-takes-the-name-later.md).
