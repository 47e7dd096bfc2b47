# seven-6: two faults with deletes that only a store of an older format can have

Status: open. Each has a test that is expected to fail, in `deleted_rows.rs` and `large_rows.rs` of `crates/circlestore-rows/tests/fold/`.

**Two crossing undos.** A delete from before format 7 is undone by plain inserts. Two devices undo it, and somebody deletes the row again before the second undo reaches the log. The row is then back
a second time. Nothing is lost, and no such undo can be made once a retention has passed since the raise.

Readers disagree about those records, so no verdict can use them. The second insert could lose if a later record has its key. That would miss nulled references and moved rows,
and would be a rule of the format for good. It was not built.

**A parent with a value over 2 MiB.** After the retention only a circle's conflicts have a deleted parent, so a restore must spell it out, and no write can carry such a value. The call fails, and the conflicts stay.
Insert the parent first. Only a migration from before the bound on values can have made one.

A fix needs a change that appends to a value, or a record that is never forgotten. The first is a new kind of change for every reader, and the second keeps a deleted row for good. Neither was built.
