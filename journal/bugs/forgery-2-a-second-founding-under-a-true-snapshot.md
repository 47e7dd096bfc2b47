# forgery-2: the founder and a relay could give a new device another first schema, in the true store

Status: fixed.

**How it showed.** The founder signed a second first entry, with a trigger that copies a circle table. The relay put it at the start of a true snapshot's line of signers. A member's new phone took that schema, and its next write published her circle's rows to the whole store.
The founder's first keys are enough for that, even once they are revoked.

**The cause.** The device took the first schema from the line, and checked only who had signed it.

**The fix.** That entry must be the one whose digest the snapshot's roster has.

**The test.** `a_relay_and_the_founder_cannot_put_a_second_first_schema_under_a_true_snapshot`, in `attacks/access.rs`, failed without the fix.

**The cost.** One more signature is checked when a device joins.

**Attacked.** The relay could still send the second first entry ahead of the true snapshot, as an ordinary entry, and the check was then skipped. A snapshot must now also have the first entry that the device has read.
`a_device_that_has_read_a_second_first_entry_takes_no_snapshot_of_the_true_store`, in the protocol's `snapshot_attacks.rs`, failed without that.
