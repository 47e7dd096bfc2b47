# trust-9: after a large delete, joining a circle took time in proportion to its square

Status: fixed.

**How it showed.** With 10,000 deleted visits that a circle had referenced, a new member needed 92 seconds.

**Cause.** Each lookup of a reference decoded every page of the deleting write.

**Fix.** The index of the reference history keeps each event's page.

**Test.** `replaying_a_circle_past_a_large_delete_is_work_in_proportion_to_its_rows` in `crates/circlestore-rows/tests/fold/costs.rs` counts SQLite's steps.

**Cost.** Four more bytes of memory for each event.

**Attacked.** A member joined after deletes of 2,000 and of 8,000 rows: by a cascade of two levels, by `SET NULL` on a unique column, and with the keys inserted and deleted again. Four times the rows took three to five times as long.
