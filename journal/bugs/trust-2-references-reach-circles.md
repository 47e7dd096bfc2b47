# trust-2: references carried a circle's rows to an admin's trigger

Status: fixed.

**How it showed.** An admin in no circle read a circle's notes with two ordinary migrations. She filled a table of her own with guesses, had it reference the notes, and published the guesses that were left.
Simpler forms made a member's write to the store fail by what a circle held.

**The cause.** The rules for migrations went by what SQLite reports of a statement. References and delete actions are the library's work, so SQLite reports neither.

**The fix.** `rows/src/schema/check/links.rs` follows every path along which one circle table can affect another: to a parent, to a child if a trigger can delete the parent, and to whatever the triggers that write a table use.
It starts at each write that can change the store's rows or another circle's, and at each added trigger that a delete in the store can set off. A path with anything new in it may not lead to an older circle table.

Paths have a direction. Treating every reference as a link both ways would refuse a new table that references two older ones, in any store with a trigger that publishes a count.

**The tests.** In `rows/tests/schema/confinement.rs`, `a_trigger_that_another_audience_sees_cannot_test_an_older_circle_table_by_references` has ten attacks, and failed without the fix.
`tables_that_reference_older_ones_can_have_triggers_that_stay_in_their_circles` has what must still be accepted.

**The cost.** It is a rule of store format 6, so a store at format 5 is not protected until it is raised. These are now refused as `UnsupportedSchema`:

- a new circle table that references an older one and has a trigger that writes to the store;
- a new reference between two older circle tables, if a trigger that others see depends on the child;
- a new child of a circle table in which a trigger deletes, if a trigger that others see depends on that table and the child references an older one.

**Attacked.** With paths through a view, an `INSTEAD OF` trigger, an upsert, a later rebuild that adds the reference, and a table that also has the store's rows. Each was refused.
