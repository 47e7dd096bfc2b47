# L34: a spanning delete or a move waits for a full catch-up, and so do the writes behind it

Status: open.

**Found by** reading the guide to writes.

**How it showed.** On a link too poor to catch up, such a write stays `pending`. Nothing is lost. A budget that a thief has spent also holds up her user's writes until the next day.

**Cause.** A delete's cascade depends on the parents that rows have now. A device that is behind [cannot tell what it will reach](../early-spanning-writes.md), and so whether a circle's part still holds.
Budgets are counted for each user, so a relay cannot tell what a revoked device has spent.

**Fix.** None was attempted. Sending such a write early takes a new kind of guard, and so new verdicts.

**Test.** `a_spanning_write_that_deletes_in_the_store_is_sent_from_behind`, in `crates/circlestore/tests/attacks/guards_ahead.rs`, is an expected failure. The spent budget has none.

**Cost.** None.
