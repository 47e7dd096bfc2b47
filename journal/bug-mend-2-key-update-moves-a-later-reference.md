# mend-2: the action of a key update changed a reference that was made after it

Status: fixed.

**How it showed.** One `UPDATE` renumbered the rows of a table that references itself, and pointed a row at a key that another had just taken. `ON UPDATE CASCADE` then moved that reference to the key's former owner. SQLite leaves it.
With `OR REPLACE`, a cascade could go on to delete the row.

**Cause.** Actions run after the statement. [probe-2](bug-probe-2-replace-deletes-its-own-row.md) kept delete actions from references that are newer than their cause, but not those of key updates.

**Fix.** They have the same test, in `capture/actions.rs`.

**Test.** `the_action_of_a_key_update_spares_a_reference_that_the_statement_makes_after_it`, in `crates/circlestore-rows/tests/fold/key_updates.rs`, failed without the fix.

**Cost.** None.
