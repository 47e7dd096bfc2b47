# feed-14: a restored device accepted a cursor that it never gave out

Status: fixed.

**Found by** independent testing of the connectors.

**How it showed.** A folder was restored, and passed its bound. A circle that it had gained and lost since the backup stayed in PostgreSQL.

**Cause.** Passing the bound deleted the records, so any cursor with a low enough number was accepted without its hash.

**Fix.** The heads of the records that may have been given out stay, and every cursor is checked against one. Refusing all such cursors would have broken the documented fresh start, and a new kind of batch would be ignored by existing consumers.

**Test.** `past_its_bound_a_consumer_knows_only_the_cursors_that_it_gave`, in `tests/end_to_end/feeds.rs`.

**Cost.** Up to 100,000 heads beside the bound. An older unacknowledged cursor is refused.
