# apps-4: a live query in Python, Kotlin or Swift ended at its first error

Status: fixed.

**How it showed.** It was found by reading. The guide says that a live query reports an error once, and then rows when it can. In these languages even
`StoreReloading` ended it.

**Cause.** A generator, a flow and a stream are over once they have thrown.

**Fix.** In these SDKs a live query waits while the store reloads. In Python it can also be iterated further after any other error. A Kotlin flow or a Swift
stream cannot, so the app is told by the exception, and watches again.

**Test.** `a_live_query_waits_while_the_store_reloads_and_reports_any_other_error`, in `crates/circlestore-uniffi/src/watch.rs`, and
`test_a_live_query_goes_on_after_an_error`, in `sdk/python/tests/test_names.py`.

**Cost.** Such an app learns of a reload from its events, and no longer from its live queries.

**Attacked.** In Python, a live query went on across its table's being missing, created and dropped, and ended at the close. Kotlin and Swift were not tried.
