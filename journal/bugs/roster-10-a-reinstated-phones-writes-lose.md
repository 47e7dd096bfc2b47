# roster-10: a reinstated device's spanning writes lost with no rival

Status: fixed.

**Who found it.** Independent testing of membership and sending.

**How it showed.** A pending write to the store and a circle ended `lost`, because the circle had got a new key during the suspension.

**Cause.** A circle that lacked a key was taken for one that would never load, so the write was withdrawn.

**Fix.** The write waits if the roster shows that this device was never sent the key, and that another live device was. A sync then fails with `BadKey`. A key that was sent and did not open is not waited for, and nor is any while a reset is queued.

**Test.** `a_reinstated_devices_spanning_write_waits_for_the_key_that_it_has_missed`, in `attacks/suspension.rs`.

**Cost.** The device's later writes wait behind it until a member syncs.
