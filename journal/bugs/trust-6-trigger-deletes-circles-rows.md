# trust-6: a migration's trigger deleted circles' rows for good

Status: fixed.

**How it showed.** One trigger deleted a patient, and another put her back. A member's write then carried the deletes of her circle's notes.

**Cause.** That of [admitted-9](admitted-9-delete-and-insert-again.md).

**Fix.** What a delete action that began in the store does to a circle's row is never sent (`capture/into_circles.rs`). Each such action is noted where a savepoint takes it back. At the commit it is undone: the row is as it was if its parent is back, and otherwise readers set it aside. The writer's own changes to a row that stays are sent.

**Test.** `a_trigger_that_deletes_a_store_row_and_puts_it_back_leaves_a_circles_rows` in `crates/circlestore-rows/tests/fold/insiders.rs`.

**Cost.** No format changes.

**Attacked.** The code was read. Random transactions deleted store rows and put them back, and a second device always agreed with the writer. No new trigger of this kind was staged.
