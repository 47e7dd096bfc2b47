# recheck-10: a second wait for an applied write failed

Status: fixed. Found by independent testing of the fixes to the SDKs.

**How it showed.** As clients-7, with two waits for each write.

**Cause.** The first wait took the remembered item away.

**Fix.** An item that has left the outbox stays remembered.

**Test.** `an_awaited_write_is_known_to_have_applied_after_it_has_left_the_outbox` covers the mark. Two real waits need 10,000 writes, and were checked only by the tester's script.

**Cost.** None measured.
