# undone-12: a reset of the store dropped a row whose audience was damaged

Status: fixed.

**How it showed.** In an attack on [owed-7](owed-7-a-restart-drops-a-row-that-names-no-audience.md). Another program had damaged the audience of a store row, and a reset then voided the write that had made it.
The device's sync ended as `Current`, and the row was neither in its table nor in `circlestore_voided_rows`.

**Cause.** The device holds each audience's rows over, and then empties its tables. That row was in no audience.

**Fix.** It first makes the check of owed-7 (`begin_after_reset` in `sync/load/rereading.rs`), and stops as `DatabaseDamaged`. Once the value has been put right, it follows the reset and lists the row.

**Test.** `a_reset_of_the_store_does_not_drop_a_row_whose_audience_cannot_be_read`, in `attacks/failed_circles.rs`, failed without the fix.

**Cost.** The device stops even if the log still has the row, and `reload` cannot mend it then, since that waits until the device is level.

**Limits.** By reading: a reload that has begun for another reason makes no check, since it is how such damage is mended. If a reset voids the row's write meanwhile, the row is not listed.

**Attacked.** By someone who had not written the fix. No undamaged device was stopped.
Staged once: a reset on devices with circle rows, a queued write, a queued migration, a dropped table, and a renamed table and audience column. The audience columns were `TEXT`, `BLOB`, untyped or nullable.
No way was found to store an audience that the check refuses. Writes with NULL, a blob, capitals or a trailing space were refused, as were columns with another collation or `INTEGER` affinity. A migration that inserted a false audience was refused or lost.
