# A used code still opens the wraps that a relay has kept

Status: bounded. The new device now [replaces the store's key too, after a wait](../codes-and-their-keys.md#a-used-code). The rest of this page is from before that.

**How it shows.** A link is used, and its text leaks later. With the wraps that a dishonest relay has kept, it opens keys that are still in use, and so all that is written until their epochs end.
Also, `join` in a script takes a link where an invite was meant, with a warning, unless it is given `--expect` or `CIRCLESTORE_EXPECT`.

**Cause.** Keys are wrapped for a code so that it works while its maker is offline. Using it closes no epoch.

**Fix.** A device that has joined with a code opens a new epoch in each of its user's circles whose open epoch is older than the join (`openings_after_joining` in `sync/send/key_upkeep.rs`). No format changes.
An opening brings its key to every member in one entry, so nobody waits if that device then vanishes. A pass carries only the key of its time, so a circle waits while one is out.

The lab's light devices began with each audience's first key alone. Giving them only the newest failed too: a wrap leads back only as far as the first key that a device has, so they never got the older ones. They now begin with all.

**What is left.** Nothing can take back a wrap, so such a code always opens the whole history up to its use. It also opens a circle's writes until the new device has synced, and the store's until its epoch ends.
Ending that at each join would make every join cost what a revocation does: writes to the store wait while its key is wrapped for every device. Whoever fears that a used code has leaked can end the epochs with `reset`.
Refusing links in scripts by default would break every script that links a device.

**Tests.** `a_used_link_opens_no_key_that_seals_a_circles_later_writes`, in `attacks/shutting_out.rs`, and `a_pass_opens_all_that_a_device_has_written_which_was_linked_after_it_was_made`, in `attacks/last_copies.rs`.
`a_used_link_opens_no_key_that_seals_the_stores_later_writes` is expected to fail.

**Cost.** One opening for each of the user's circles at each join, which counts against her daily budget. A custodian is in every circle, so her join can use that up in a very large store.

**Attacked.** On the command line it held for a link and a paper key, and for a read-only member. A cancelled invite's pass switched it off for good: [keys-6](keys-6-a-pass-that-nobody-can-use.md), now fixed.
Only read: a joiner who vanishes has logged a whole opening or none, and opens none without the key before it, so no circle waits for her.

What is left is known as K56, and had no further attempt. No fix takes back a wrap that a relay has kept. The wait could be removed, at the price of a new key for every device at each join.
