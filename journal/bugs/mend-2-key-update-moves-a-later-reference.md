# mend-2: the action of a key update changed a reference that was made after it

Status: fixed.

**How it showed.** One `UPDATE` renumbered the rows of a table that references itself, and pointed a row at a key that another had just taken. `ON UPDATE CASCADE` then moved that reference to the key's former owner. SQLite leaves it.
With `OR REPLACE`, a cascade could go on to delete the row.

**Cause.** Actions run after the statement. [probe-2](probe-2-replace-deletes-its-own-row.md) kept delete actions from references that are newer than their cause, but not those of key updates.

**Fix.** They have the same test, in `capture/actions.rs`.

**Test.** `the_action_of_a_key_update_spares_a_reference_that_the_statement_makes_after_it`, in `crates/circlestore-rows/tests/fold/key_updates.rs`, failed without the fix.

**Cost.** None.

**Attacked.** 180 random updates of the keys of a table that references itself were compared with SQLite. 161 agree, where 152 did at e911abe3. Two that agreed then, by chance, now differ.

## A statement that also uses the reference

**How it showed.** One statement that renumbered several rows of such a table, and also assigned to the reference, could end otherwise than in SQLite. All devices agreed on the result.

**Cause.** SQLite runs each row's action before it computes the next row. Here the actions run after the statement, so `next = next - 1` started from a value that SQLite would have moved already.
And an assignment of the value that a reference had looked like none.

**Fix.** If a statement updates a row of such a table after another row's key, it is compiled once more, and the authorizer reports what its `SET` clause assigns and reads (`capture/renumbering.rs`).
A reference that it only assigns to is spared by the earlier rows' actions, as in SQLite. If it reads the reference, the transaction is rolled back as `SqlNotAllowed`.
So it is if `OR REPLACE` pushes a row out, where 161 of 3,000 random statements had ended otherwise than in SQLite.
And so it is if a trigger does the renumbering and assigns to the reference, or if the statement assigns to only a part of a reference whose other part an action would move.

**Tests.** In the same file, `the_action_of_a_key_update_spares_a_reference_that_is_assigned_the_value_which_it_had` used to fail. The two after it list what is refused, and compare 20,000 random renumberings with SQLite.
The first test above had two statements that read the reference, and they are now refused. It assigns the same kinds of value without reading it.

**Cost.** Some statements are refused that gave SQLite's result, such as `SET id = id + 10, next = next`. The reference may be in the `WHERE` clause.
An update of one row is refused only if it changes the row's key and its parent, and replaces the old parent or one above it. SQLite's cascade deletes that row, and here it had stayed.
Triggers and `RETURNING` still see the rows from before the actions, which run at the end of the statement.

**Attacked.** The statement was compiled again with its parameters written into the text. In `SET id = id-?, n = next`, a negative value then began a comment, which hid the rest, and the statement was not refused.
The parameters are now left out: `a_renumbering_is_judged_by_its_text_whatever_values_are_bound_to_it` failed without that.
26 ordinary statements were compared with SQLite, with no trigger and with three kinds: key updates, `UPDATE … FROM`, `REPLACE` and upserts. One was refused, `SET path = upper(path), up = upper(up)`, as the cost says.
With no trigger, the others all gave SQLite's rows. A trigger that counts a row's updates can count otherwise, since the actions run later and skip a reference that the statement has assigned.
And a trigger's `INSERT OR REPLACE` succeeded under an action, where SQLite fails the statement. The refusals are made only as an app's statement runs, so by reading no replay meets them.

## A trigger that the skipped action would have fired

**Cause.** SQLite runs an earlier row's action on a reference, and then assigns to that reference. Here that action is skipped, and so are its triggers.

**Fix.** Such a statement is refused as `SqlNotAllowed` if the table has a trigger that an update of the reference fires.

**Test.** `a_trigger_counts_as_many_updates_in_a_renumbering_as_in_sqlite_or_that_is_refused` compares 2,000 random renumberings with SQLite, under triggers that count and one that has `INSERT OR REPLACE`. It fails without the fix.

**Cost.** The statement is also refused where the trigger would have ended the same, as one that sets a time does. It takes two statements, or one that leaves the reference to the action.

**Attacked.** Five triggers were staged among views and indexes, with quoted names, and after renames of the table and the column. Only the two that the reference fires refused the renumbering.
None refused an update of one row's key, or one that leaves the keys as they are. That is the last test of `key_updates.rs`.
