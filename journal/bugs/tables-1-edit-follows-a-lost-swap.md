# tables-1: an edit after a lost swap of two keys lands on the other row

Status: fixed.

**Found by.** Independent testing of rows and tables.

**How it showed.** A note for Rosa applied on Omar, after the swap before it had lost.

**Cause.** Only a net insert made later writes depend on a write. A key that is freed and filled again is a net update.

**Fix.** A key that passes to another row, or is deleted and inserted again, counts as inserted. See [Keys that pass to other rows](../passed-keys.md).

**Test.** `attacks/lost_predecessors.rs`, `an_edit_loses_with_the_write_that_gave_its_row_anothers_key`.

**Cost.** An edit after a `REPLACE` loses if that does.
