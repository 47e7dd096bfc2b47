# K26: a reset during a reload drops a row whose audience is damaged

Status: fixed.

**Found by.** A review of what the journal and the docs admit.

**How it showed.** The row was neither in its table nor in `circlestore_voided_rows`.

**Cause.** A reload holds each audience's rows over, and that row was in none.

**Fix.** Such rows are held over too, until every audience is back. Any reset meanwhile lists them as `DatabaseDamaged`. They are never restored, since a circle's row would reach the store.

**Test.** `a_reset_during_a_reload_does_not_drop_a_row_whose_audience_cannot_be_read`, in `attacks/failed_circles.rs`.

**Cost.** One scan of the audience columns for each reload. Such a copy is erased when the device loses any circle, since it may be that circle's.
