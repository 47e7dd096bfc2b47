# owed-7: a restart dropped a row whose audience was damaged

Status: fixed.

**How it showed.** Another program had damaged the audience of a row in a circle of one. The relay was restored from before that row, and the store was restarted. The device's sync ended as `Current`, and the row was nowhere.

**Cause.** Before a device leaves a lost log, it copies each audience's rows and then empties its tables. That row was in no audience, so it was not copied.

**Fix.** The device first looks for such a row (`FormerState::check_audiences`). If there is one, it stops as `DatabaseDamaged` and changes nothing, as it does for [probe-10](probe-10-damaged-text-stops-the-store.md). Once the value has been put right, it follows the restart and gives the row back.

**Test.** `a_restart_does_not_drop_a_row_whose_audience_cannot_be_read`, in `crates/circlestore/tests/attacks/failed_circles.rs`, failed without the fix.

**Cost.** A restart reads each audience column once more. The device stops even if another one has the row.
The check does not notice damage that spells another circle's id. It is not made when the store is loaded again without a restart or a reset, since the log then has the row.

**Attacked.** By someone who had not written the fix. A reset of the store dropped such a row in the same way, which is [undone-12](undone-12-a-reset-dropped-a-row-whose-audience-was-damaged.md).
Only read: a circle's reset deletes rows by their audience, and so leaves that one in its table.
