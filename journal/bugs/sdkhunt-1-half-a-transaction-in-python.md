# sdkhunt-1: in Python, a write on the device inside a transaction applied without it

Status: fixed.

**How it showed.** `device.execute` inside `device.transaction()` waited for five seconds and succeeded. The transaction then failed as `RolledBack`, so of a debit and
a credit only the credit was stored. Kotlin and Swift share the code.

**Cause.** The fix of [sdks-17](sdks-17-drizzle.md) was in the TypeScript SDK alone.

**Fix.** A command or a transaction that has waited behind an idle one fails as `RolledBack` too (`Queue::unless_stranded`, in `crates/circlestore-uniffi`).
The blocking Python device knows which thread is inside a transaction, and fails both at once.

**Test.** `test_a_write_that_waited_behind_an_idle_transaction_does_not_apply_without_it` in `test_asyncio.py`, and
`test_a_write_on_the_device_inside_a_transaction_does_not_apply_without_it` in `test_blocking.py`. Kotlin and Swift have no test of their own.

**Cost.** In asyncio, Kotlin and Swift an unrelated call that waited behind such a transaction fails as well, having changed nothing.

**Attacked.** Only read. Nothing was found.
