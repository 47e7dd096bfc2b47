# K38: damage to a row of the store stops the device

Status: partly fixed.

**Found by.** A review of what the journal and the docs admit.

**How it showed.** Another program had left a text that is not UTF-8. A write to that row then failed every sync.

**Cause.** Only a circle was loaded again after such a failure. `reload` waits until the device is level, which it never became.

**Fix.** The device reports the damage and reads the store again, once for each position. Its outbox stays.

A migration that met such a text lost on that device alone. It now checks whether the text was there before.

One case remains, with no new attempt: a row whose audience is damaged together with another column still stops the device, as in [probe-10](probe-10-damaged-text-stops-the-store.md).

**Test.** `a_damaged_text_in_a_store_row_stops_no_sync`, in `attacks/failed_circles.rs`. The migration's case follows it.

**Cost.** A download of the store and the circles.
