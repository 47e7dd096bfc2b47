# sdks-19: a cancelled opening left a device that nothing could close

Status: fixed.

**How it showed.** An asyncio task that was cancelled just as `open` completed left the device open and syncing. A cancelled `transaction()` once left it locked, which ended when transactions stopped going through UniFFI.

**Cause.** UniFFI leaks a result that is ready and never fetched.

**Fix.** In Python and Kotlin the opening is shielded from the cancellation, and the device is closed as soon as it is open.

**Test.** `test_an_opening_that_is_cancelled_leaves_no_device_open`. Kotlin's has no test of its own.

**Cost.** A cancelled `join` goes on in the background until it has ended.

**Attacked.** 600 asyncio transactions were cancelled at random points. Each applied whole or not at all, and none kept the device locked. Cancelled joins could be
made again at once. Kotlin was not tried.
