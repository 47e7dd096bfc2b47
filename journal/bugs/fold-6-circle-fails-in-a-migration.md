# fold-6: a circle's failure during a migration stopped the whole store

Status: fixed.

**How it showed.** A circle could not follow a migration's delete on one device. Every sync there failed with `DatabaseDamaged`, and the device read no more of the store.

**Cause.** [A circle's failure](../a-circles-failure-stays-in-the-circle.md) was put down to it only while a write was folded.

**Fix.** So it is now while a migration is followed.

**Test.** `an_error_while_a_circle_follows_a_migration_takes_only_that_circle_out_of_view` in `crates/circlestore/tests/attacks/failed_circles.rs`.

**Cost.** The migration runs a second time on that device.

**Attacked.** The attack ran only a damaged text, which stops the store (probe-10).
