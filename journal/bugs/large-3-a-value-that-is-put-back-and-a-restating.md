# large-3: a value that is put back replaces a later one that is restated

Status: fixed.

**How it showed.** Two lost writes had changed places, and a third had set the same column behind them. Only a second admin's device had read that one, and had not kept it. That device restarted the store again, and restated its rows.
A device that had read only the first two put the second's value back, as the fix of [last-3](last-3-the-restarting-admins-write-comes-back-early.md) has it do. The third write was `applied`, and its value was gone on every device. It happened in two ways:

1. The restating came first, and the third write had chosen the older value again.
2. The value was put back first, whatever the third write had chosen.

**Cause.** Restating writes are not kept, so the device did not know that it had missed a write. And the admin's former rows took the value that was put back for a new one, later than all that they held.

**Fix.** A restating of the store counts as a gap in what the device has, like a load (`note_gap` in `sync/restart/reordering.rs`). Former rows follow a value that is put back only if they have taken it from a write in the restored log (`follow_reordering` in `state/former_state.rs`).

**Tests.** `an_older_value_stays_if_a_restated_write_has_chosen_it`, `a_value_that_is_put_back_keeps_no_later_one_from_being_restated` and `an_older_value_is_restated_although_a_newer_one_has_been_put_back`, in `attacks/restart_order.rs`, failed without the fix.

**Cost.** No value is put back for a write that came back ahead of a restating of the store. No format and no verdict has changed.

**Attacked.** At first, former rows followed such a value wherever they had the one that it replaced. That still lost a third write which had chosen the older value again, and a staged attack on it showed [large-5](large-5-a-restating-replaces-a-value-that-was-put-back.md).
In 435 generated histories with a second restart, two values were wrong that were right with nothing put back. Both vary from run to run, and under the present rule were wrong in ten of twelve runs either way. [last-3](last-3-the-restarting-admins-write-comes-back-early.md) has the counts.
`note_gap` was only read, and run in those histories.
