# outbox-4: a commit deleted rows that its transaction saw survive

Status: fixed.

**How it showed.** A child that a trigger kept with `RAISE(IGNORE)` was deleted at the commit. So was a row that had survived because nulling one reference had cut another which shared a column.

**Cause.** The write left out what the actions did, and the fold derived them again, with no triggers and with all cascades first.

**Fix.** The commit now looks at every row that was touched or that an action tried to change, even if it is as it was. If it still references a parent that the write deletes, the commit fails with `RowStillReferenced`. The nulling of a reference that shares a column is sent, and not derived.

**Test.** `a_delete_fails_if_a_trigger_keeps_a_child`, `a_child_that_is_put_back_as_it_was_after_its_parents_delete_is_refused` and `references_that_share_a_column_leave_what_the_transaction_saw` in `crates/circlestore-rows/tests/fold/kept_writes.rs`.

**Cost.** No format changes. Such nulling takes bytes in the write.

**Attacked.** About 1,600 random transactions ran on 24 schemas with references that share columns, triggers that ignore deletes and updates, `REPLACE`, savepoints and key updates. In the store's tables each commit left what its transaction had seen, and a second device agreed.
