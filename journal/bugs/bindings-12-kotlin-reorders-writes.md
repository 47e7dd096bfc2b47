# bindings-12: Kotlin ran one thread's writes out of order

Status: fixed. Found by independent testing of the clients and connectors.

**How it showed.** A draft overwrote its correction in about one pair of ten.

**Cause.** `dispatched` moved to a pool before the call reached the core's queue.

**Fix.** The call starts undispatched, and only resumes on the pool.

**Test.** "one thread's writes all happen, in its order, although their waits are cancelled", in `TruthfulTest.kt`.

**Cost.** Parameters are encoded on the caller's thread.
