# large-6: former rows missed a write that came back to no effect

Status: fixed.

**How it showed.** In an attack on [large-5](large-5-a-restating-replaces-a-value-that-was-put-back.md). A lost write changed a column, and a later one set the value that the backup had. The later one came back first, and so changed nothing.
An admin's device that had read only the earlier one then restated its rows, and the older value replaced the newer. It did so whether the earlier write had come back, and the newer value had been put back, or not.

**Cause.** Former rows followed only what a write had changed in the tables. So they neither took that value nor noted its hash.

**Fix.** The store's former rows take and note each value that an update sets, in a column where the later write wins (`follow_values` in `state/former_state.rs`). This replaces the noting of changed values.

**Tests.** `a_value_that_is_put_back_outlasts_a_restating_although_its_write_had_no_effect` and `a_restating_keeps_the_value_of_a_write_that_came_back_to_no_effect`, in `attacks/restart_order.rs`, failed without the fix.

**Cost.** Each write in the store costs one more query, and a few for each row while former rows lack it. No verdict or format has changed.

**Limits.** A circle's former rows follow their own rules, and this case was not staged there. Nobody else has attacked this fix.
