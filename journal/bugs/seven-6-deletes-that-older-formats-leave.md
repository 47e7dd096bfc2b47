# seven-6: two faults with deletes that only a store of an older format can have

Status: fixed. The tests are in `deleted_rows.rs` and `large_rows.rs` of `crates/circlestore-rows/tests/fold/`.

**Two crossing undos.** A delete from before format 7 was undone by plain inserts. Two devices undid it, and somebody deleted the row again before the second undo reached the log. The row was then back
a second time.

Readers disagree about those records, so no verdict can use them. Making the second insert lose if a later delete has its key would miss nulled references, moved rows and updated keys.
So the undo now names its delete, and files a record of each row and reference that it brings back. Those records are state, and are younger than the delete, so they outlast it.
An undo that arrives after they are forgotten loses by the audience's mark.

**A parent with a value over 2 MiB.** After the retention only a circle's conflicts have a deleted parent, so a restore must spell it out, and no write can carry such a value.
Only a migration from before the bound on values can have made one.

A record that is never forgotten would keep a deleted row for good. So the value goes in pieces of 1 MiB, each of which names the hash of what it continues. The restore depends on them all,
and a second try goes on after the last piece that applied. A `CHECK` that refuses the value's first piece still fails the call, and the conflicts stay.
