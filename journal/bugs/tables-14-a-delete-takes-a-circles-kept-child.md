# tables-14: a store delete takes a circle's child that its author had moved

Status: fixed.

**Found by.** Independent testing of rows and tables.

**How it showed.** The write that refiled a note lost, and the delete behind it set the note aside.

**Cause.** Former parents were followed only within one audience.

**Fix.** They are followed into the store. The store's part may not name a circle's write, so the device waits for that verdict (`Draft::awaited`).

**Test.** `attacks/lost_predecessors.rs`, `a_delete_in_the_store_shares_the_fate_of_the_write_that_took_its_child_in_a_circle`.

**Cost.** One round trip for such a delete.
