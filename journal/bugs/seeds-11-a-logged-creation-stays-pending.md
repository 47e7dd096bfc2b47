# seeds-11: a backup showed a circle's creation as pending while it read past it

Status: fixed.

**How it showed.** In an attack on [sim-20](sim-20-given-up-change-shown-as-pending.md), whose fix had left creations out. Another id of the device had created the circle, and a snapshot had taken that entry's place. The backup loaded past it and still showed it `pending`.

**Cause.** The backup gave the creation up as it does any change that another id may have logged, and that waited for the item's turn.

**Fix.** There is no doubt to end in. A circle's id is made from the id of its creation, so a snapshot of the circle shows that it was logged. The item ends as `applied` when the snapshot is read (`finish_creation` in `sync/copies.rs`).

**Test.** `a_backup_shows_as_applied_the_creation_of_a_circle_that_it_gets_a_snapshot_of`, in `crates/circlestore-sim/src/regressions/returns.rs`. The same scene failed before the fix.

**Cost.** None.
