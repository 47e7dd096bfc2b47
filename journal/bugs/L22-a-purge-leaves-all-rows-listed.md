# L22: after a restore, a revoked device keeps all the rows of the store

Status: fixed where the device can tell. It keeps the rows that lost writes changed, and all where it cannot tell, [as it must](../what-a-lost-log-must-cost.md#one-of-two-costs-is-unavoidable).

**Found by** reading the limits in the docs.

**How it showed.** A revoked device that had read one write more than the source listed every row of the store, for good.

**Cause.** Only keepers noted which rows of the store had changed, and each full checkpoint emptied those notes for a circle.

**Fix.** Every device keeps hashes of the keys of the rows that it has seen change within the retention (`state/recent_changes.rs`). A delta checkpoint adds the keys of its rows.
When rows are listed, those that are not in the journal are marked, and a device that is shut out erases them. See [the design](../restoring-lost-changes.md).

The first fix had a journal of 128 KiB, which overflowed after 32,000 changes. It also kept all of a list that had not been compared yet.
To erase what the journal cannot speak for was built, and dropped: after a full checkpoint that can destroy the last copy of a saved write.

**Test.** The tests of revoked devices in `attacks/voided_rows.rs`, and `a_device_that_loads_a_delta_checkpoint_knows_which_rows_it_has_left_alone`.

**Cost.** Four bytes for each row that has changed within the retention, and about 40 for each transaction that was the last to change one.
