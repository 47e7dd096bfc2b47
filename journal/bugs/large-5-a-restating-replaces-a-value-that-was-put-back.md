# large-5: a restating replaces a value that was put back with an older one

Status: fixed.

**How it showed.** Three lost writes had set one column, and came back in the reverse order. A device put the third's value back. An admin's device that had read only the first then restarted the store again, and restated its rows.
Every device ended with the second write's value.

**Cause.** It came with the first fix of [large-3](large-3-a-value-that-is-put-back-and-a-restating.md). Former rows followed a value that was put back only where they had the value that it replaced, and took any other for a later one.
But these had followed the third write and then the second, and had passed over the first, which they held already.

**Fix.** The store's former rows note a hash of each value that they take from an update. They follow a value that is put back only if they have taken it before (`follow_reordering` in `state/former_state.rs`).
Otherwise they had its write from the lost log, and so have that value or a later one. This replaces the comparison of values.

**Tests.** `a_value_that_is_put_back_outlasts_a_restating_by_a_device_that_had_read_less`, in `attacks/restart_order.rs`, failed without the fix.
`a_value_that_is_put_back_keeps_no_new_one_from_being_restated` has a column that has followed another value, which must stay.

**Cost.** While a device has former rows of the store, it keeps a 32-byte hash for each such value, in a table that exists. Former rows that draft 602 has kept lack the hashes of what they have followed so far.
A restating from those can bring the older value back, as if none had been put back. No verdict has changed.

**Attacked.** By someone who had not written the fix. It broke once, which is [large-6](large-6-former-rows-missed-a-write-of-no-effect.md).
Staged once, before that was fixed: the hashes are gone after the restating, and after the device is revoked. With them deleted in mid-restart, as an earlier folder would lack them, the device syncs and restates. The second write's value then comes back, as the cost says.
Only read: no table or record has changed its form, and a circle's values get no hash. No folder that an earlier build had written was opened.
