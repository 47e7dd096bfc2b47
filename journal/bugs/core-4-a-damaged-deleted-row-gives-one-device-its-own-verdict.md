# core-4: an unreadable deleted row gives one device its own verdict on an undo

Status: fixed.

**Found by.** Independent testing of damaged folders.

**How it showed.** One byte of a deleted row's record was damaged. The undo applied elsewhere, and lost as `SchemaChanged` on that device, which said nothing.

**Cause.** A record that does not decode was treated as one that a migration cannot convert.

**Fix.** It is damage, so the device reports it and reads the audience again, as in [K38](K38-a-damaged-store-row-stops-the-device.md).

**Test.** `a_damaged_record_of_a_deleted_row_makes_no_undo_lose`, in `attacks/failed_circles.rs`.

**Cost.** A download.
