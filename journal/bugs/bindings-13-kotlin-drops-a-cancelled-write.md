# bindings-13: Kotlin dropped a write whose wait was cancelled

Status: fixed. Found by independent testing of the clients and connectors.

**How it showed.** About half of such writes were never made.

**Cause.** `withContext` never starts a block that has been cancelled, and `close` overtook it.

**Fix.** As [bindings-12](bindings-12-kotlin-reorders-writes.md).

**Test.** "one thread's writes all happen, in its order, although their waits are cancelled", in `TruthfulTest.kt`.

**Cost.** None measured.
