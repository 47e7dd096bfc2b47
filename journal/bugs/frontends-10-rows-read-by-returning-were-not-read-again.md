# frontends-10: rows read by RETURNING were not read again

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** A migration archived what `DELETE … RETURNING` gave. A row that had arrived meanwhile was deleted and not archived.

**Cause.** Only queries counted as reads.

**Fix.** A change that returns rows is one too, unless it only inserts given values. [counted-1](counted-1-a-migration-rests-on-a-stale-rowcount.md) covers `rowcount`.

**Test.** `test_rows_that_a_delete_has_returned_count_as_read`.

**Cost.** None.
