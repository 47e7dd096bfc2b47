# traces-3: an app that stays connected never sends a lost write again

Status: fixed.

**Found by** independent tracing of the simulation's failing seeds (800526, 802041).

**How it showed.** A later write overtook it, and all stayed pending.

**Cause.** It was queued again behind the point that the session had sent up to.

**Fix.** Queuing again starts a new session.

**Test.** `a_write_that_is_queued_again_on_a_live_connection_is_not_overtaken`.

**Cost.** One more connection.
