# probe-2: a REPLACE deleted its own row and the whole tree, and succeeded

Status: fixed.

**How it showed.** In a tree with `ON DELETE CASCADE`, `REPLACE` gave the root one of its children as its parent. SQLite refuses that. Here it committed, and the table was empty.
A `REPLACE` of several rows could also delete a row that it had just written, if that came before its own parent.

**Cause.** SQLite runs delete actions before it writes the new row, and here they run after the statement. The fix of [rows-15](rows-15-smaller-wrong-answers.md) spared rows that were newer than the delete, but a cascaded delete counted as happening when it ran.

**Fix.** Each change has the moment at which SQLite would have made it (`Moment` in `capture/actions.rs`). An action reaches a row only if its reference had its value by then. A row that the statement replaced later counts as deleted when the cascade would have taken it.

**Tests.** `a_replace_whose_new_row_references_a_row_that_its_cascade_takes_is_refused` and `a_replace_of_several_rows_of_a_tree_ends_as_it_does_in_sqlite`, in `crates/circlestore-rows/tests/fold/delete_actions.rs`, failed without the fix. The second compares 3,600 random statements with SQLite.
By hand, 400 histories of one writer over random schemas were compared with SQLite 3.40, and 393 agreed. In the other seven SQLite refused a `REPLACE` that works here: four times for the row's own unique value, and three times at the commit, although its own check found no missing parent. [The guide](../../docs/guide/existing-apps.md) lists these differences.

**Cost.** The writing device reads the references of each row that it deletes, and remembers them until the statement ends. No format changes.

**Attacked.** By 2,700 histories over random schemas, against the bundled SQLite. Key updates had the same fault: [mend-2](mend-2-key-update-moves-a-later-reference.md), now fixed.
The other differences that were examined come from the order in which SQLite visits rows or checks unique keys, or from a statement's seeing children whose action has yet to run. The guide now says both.
