# large-3: a value that is put back replaces a later one that is restated

Status: partly fixed.

**How it showed.** Two lost writes had changed places, and a third had set the same column behind them. Only a second admin's device had read that one, and had not kept it. That device restarted the store again, and restated its rows.
A device that had read only the first two put the second's value back, as the fix of [last-3](bug-last-3-the-restarting-admins-write-comes-back-early.md) has it do. The third write was `applied`, and its value was gone on every device. It happened in two ways:

1. The restating came first, and the third write had chosen the older value again.
2. The value was put back first, whatever the third write had chosen.

**Cause.** Restating writes are not kept, so the device did not know that it had missed a write. And the admin's former rows took the value that was put back for a new one, later than all that they held.

**Fix.** A restating of the store counts as a gap in what the device has, like a load (`note_gap` in `sync/restart/reordering.rs`). Former rows follow a value that is put back only where they have the value that it replaces (`follow_reordering` in `state/former_state.rs`).

**What remains.** The third write's value is still lost if it is the older value again, and the newer one is put back before the second restart. Former rows do not say which write has set a column.
They cannot leave every such value out: where they have followed the two writes in their new order, the restating would then bring the older value back.

**Tests.** `an_older_value_stays_if_a_restated_write_has_chosen_it` and `a_value_that_is_put_back_keeps_no_later_one_from_being_restated`, in `attacks/restart_order.rs`, failed without the fix.
`an_older_value_is_restated_although_a_newer_one_has_been_put_back` is expected to fail.

**Cost.** No value is put back for a write that came back ahead of a restating of the store. No format and no verdict has changed.
