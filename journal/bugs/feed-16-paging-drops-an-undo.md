# feed-16: Paging an audit dropped an undo

Status: fixed.

**Found by** independent testing of the connectors.

**How it showed.** A page began between a delete and its undo, and the table's log ended with the row deleted.

**Cause.** An undo passed the filter only if the same call had read its delete.

**Fix.** The audit asks the relay for that one write. If it can no longer be read, the undo is listed. Reading from the start for each page would have made paging quadratic.

**Test.** `a_page_has_the_undos_of_its_rows_wherever_their_deletes_are`, in `tests/end_to_end/audits.rs`.

**Cost.** A round trip for each such undo.
