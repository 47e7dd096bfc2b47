# core-5: a damaged text under a pending write stops the device

Status: fixed.

**Found by.** Independent testing of the fix to [K38](K38-a-damaged-store-row-stops-the-device.md).

**How it showed.** One byte was damaged in a row that an unsent write had changed. Every sync failed as `InvalidText`.

**Cause.** The transaction that begins to read the store again ends by putting the pending writes back, which read the same text.

**Fix.** While the store is read again, a write that meets an unreadable value stays out of view. It is sent as it is.

**Test.** `a_damaged_text_under_a_pending_write_stops_no_sync`, in `attacks/failed_circles.rs`.

**Cost.** The app does not see that write until the store is back. Damage to the outbox's own copy of a write still fails as `DatabaseDamaged`, since nothing else has it.
