# outbox-5: what a delete did to circles depended on its author, and on statements that were rolled back

Status: fixed.

**How it showed.** After `DELETE; INSERT; DELETE`, or with a savepoint that was rolled back, a member's write deleted a circle's rows where an outsider's set them aside.

**Cause.** A child's delete was left out of the write only if a history of the rows explained it, and savepoints did not take that history back.

**Fix.** What a delete action that began in the store does to a circle's row is never sent (`capture/into_circles.rs`). Each such action is noted where a savepoint takes it back. At the commit it is undone: the row is as it was if its parent is back, and otherwise readers set it aside. The writer's own changes to a row that stays are sent.

**Test.** `any_transaction_on_the_store_is_the_same_write_from_an_outsider_and_from_a_member` in `crates/circlestore-rows/tests/fold/insiders.rs`.

**Cost.** See [admitted-9](admitted-9-delete-and-insert-again.md).

**Attacked.** See [admitted-9](admitted-9-delete-and-insert-again.md). Key updates and assignments that were rolled back left no trace in the write.
