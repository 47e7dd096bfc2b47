# order-1: a value that is put back replaces a later one

Status: fixed.

**How it showed.** Two lost writes had changed places, and a device put the newer value back, as the fix of [last-3](last-3-the-restarting-admins-write-comes-back-early.md) has it do.
But a third write had chosen the older value again, as is common in a column with two values. That write was `applied`, and its value was gone on every device. It happened in four ways:

1. The third write was pending on that very device.
2. It was a lost write that the device had not read, and it had come back ahead of the other two.
3. The device had read it, but had since forgotten it, while it kept the other two for longer.
4. A load had taken the device past it.

**Cause.** The device took a column that showed the older value for one that the older write had set last. It checked that only against the writes that it had kept, and only against those behind the two.

**Fix.** The device follows its pending writes too, and never replaces a value that any write outside its first order has set. It goes only by the end of the log of which it has every write.
Two more rules come from reading the code. A write whose loss may have been pruned does not count as applied. And no value is put back twice, so devices that have followed different logs cannot take turns for ever.

**Tests.** In `attacks/restart_order.rs`, `an_older_value_stays_if_a_pending_write_has_chosen_it`, the two tests after it, and `a_device_that_had_read_less_leaves_an_older_value_that_the_last_write_had_chosen_again`. Each failed without the fix.

**Cost.** The older value stays, as it did before last-3 was mended, if the device has missed a write to the store since the two came back. It also stays if a write from before the first order's start had set that same value.

**Attacked.** Staged: a restating showed [large-3](large-3-a-value-that-is-put-back-and-a-restating.md), and a second restore [large-4](large-4-the-older-value-is-put-back-after-two-restores.md).
These held: a write that spans the store and a circle, mended by an outsider; a trigger, which did not fire again; and a lost migration that renames the column and adds another. After one that converts the column, the older value stays.
`two_devices_that_had_read_opposite_orders_do_not_take_turns_for_ever`, in `crates/circlestore-rows/tests/fold/reordering.rs`, fails without the rule that no value is put back twice.
`no_value_is_put_back_from_a_write_whose_loss_has_been_pruned`, in `attacks/restart_order.rs`, fails without the rule on pruned losses. It raises the relay's horizon by hand, in the place of trimming the restart.
