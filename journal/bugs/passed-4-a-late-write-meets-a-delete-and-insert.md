# passed-4: a late write reaches a row that one write has put in the place of its own

Status: fixed.

**Found by.** Independent testing of keys that pass to other rows.

**How it showed.** One transaction deleted Rosa and gave Ruth her bed. A late write then gave Ruth her insulin.

**Cause.** A delete and an insert of one key travel as an update, so the key did not pass.

**Fix.** [The key is handed over to itself](../passed-keys.md#a-delete-and-an-insert-in-one-write), and passes as it does after two writes. Whichever write comes later loses as `ChangedSinceRead`, and keeps its values.
Seed 697 then showed that a handover did not take off a circle's pending write which referenced the key. Its own device confirmed it, and others did not.

**Test.** In `fold/passed_keys.rs`, `a_late_write_loses_by_name_to_a_row_that_one_write_has_inserted_in_the_place_of_its_own` and the three that follow it. `a_circles_pending_child_loses_on_its_own_device_too_once_its_parent_is_replaced`, in `attacks/reused_keys.rs`.

**Cost.** An app that saves a row by deleting and inserting it now loses to concurrent writes of that row, or makes them lose, unless the key is a UUID. Such a loss cannot be restored onto the new row.
A lost replacement cannot be restored while the row has children that it does not change.
