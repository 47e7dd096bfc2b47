# A relay could leave a joining device with a false key

Status: fixed.

**How it showed.** A relay showed a code an opening that it never logged. The device kept that key, reached other verdicts than everyone else, and sealed with a key that a removed member had.

**Cause.** Inherited keys were checked only against the roster that the code was shown.

**Fix.** Wherever a key and its epoch's commitment meet without a wrap, a key that does not fit is dropped, and the device asks for the true one. That is on inheriting, on taking over the code's rosters, on reading an opening, and on taking a snapshot.

**Tests.** `a_relay_alone_cannot_leave_a_new_device_with_a_false_key_and_other_rows` and `a_new_device_that_has_read_a_removal_does_not_seal_with_the_removed_members_key`, in `attacks/access.rs`.

**Cost.** A few hashes of each key when a device joins.

**Attacked.** It held for a paper key as for a link, after a revocation as after a removal, and for a further device that the misled one linked. The check on taking a snapshot was not staged.
