# feed-10: a restored consumer skipped changes

Status: fixed.

**Found by** independent testing of the connectors.

**How it showed.** A consumer whose own database was restored acknowledged its old cursor, and was given the batches after a newer one.

**Cause.** Acknowledging a cursor that had been passed did nothing, and succeeded.

**Fix.** It fails as `UnknownCursor`. Having the command read from that cursor would have left every SDK as it was.

**Test.** `a_cursor_that_this_consumer_never_gave_acknowledges_nothing`, in `tests/end_to_end/feeds.rs`.

**Cost.** A program must acknowledge in order.
