# clients-7: `saved` failed for writes that had applied

Status: fixed. Found by independent testing of the SDKs.

**How it showed.** 498 of 10,500 waits failed as `UnknownItem`.

**Cause.** A waiter looked its item up again after the outbox had pruned it.

**Fix.** `AwaitedItem` remembers the item and its latest event, for Rust and every SDK. It cannot help if another process syncs, since that sends no events.

**Test.** `an_awaited_write_is_known_to_have_applied_after_it_has_left_the_outbox`, in `crates/circlestore/tests/catch_up/waiting.rs`.

**Cost.** An awaited item's content stays in memory, and that of an abandoned wait until the device is closed.
