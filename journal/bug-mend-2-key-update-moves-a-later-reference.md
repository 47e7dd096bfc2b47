# mend-2: the action of a key update changed a reference that was made after it

Status: partly fixed.

**How it showed.** One `UPDATE` renumbered the rows of a table that references itself, and pointed a row at a key that another had just taken. `ON UPDATE CASCADE` then moved that reference to the key's former owner. SQLite leaves it.
With `OR REPLACE`, a cascade could go on to delete the row.

**Cause.** Actions run after the statement. [probe-2](bug-probe-2-replace-deletes-its-own-row.md) kept delete actions from references that are newer than their cause, but not those of key updates.

**Fix.** They have the same test, in `capture/actions.rs`.

**Test.** `the_action_of_a_key_update_spares_a_reference_that_the_statement_makes_after_it`, in `crates/circlestore-rows/tests/fold/key_updates.rs`, failed without the fix.

**Cost.** None.

**Attacked.** 180 random updates of the keys of a table that references itself were compared with SQLite. 161 agree, where 152 did at e911abe3. Two that agreed then, by chance, now differ.

**Still open.** One statement that renumbers several rows of such a table, and also assigns to the reference, can end otherwise than in SQLite. All devices agree on the result.
SQLite runs each row's action before it computes the next row. Here the actions run after the statement, so `next = next - 1` starts from a value that SQLite would have moved already.
And an assignment of the value that a reference had looks like none. Counting every assignment would spoil `next = next`, and SQLite's hooks do not tell the two apart.
`the_action_of_a_key_update_spares_a_reference_that_is_assigned_the_value_which_it_had` is expected to fail. Two statements, one for the keys and one for the references, are not affected.
