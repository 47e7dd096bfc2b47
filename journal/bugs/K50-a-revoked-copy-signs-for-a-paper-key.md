# K50: a relay and a revoked copy of an admin's device can give a paper key's device a false roster

Status: partly fixed.

**Found by** reading [the design of appointments](../appointments.md).

**How it showed.** The relay ends the store's roster before the revocation, and the copy signs a snapshot there. A new device takes it.

**Cause.** A new device knows only what its code says of the roster.

**Fix.** A link, an invite and a replacement code [bar revoked copies](../rival-admins.md#what-a-code-says-of-a-suspected-device). Nothing was attempted for a paper key, and no fix is possible:
it was printed before the revocation, so its device is shown exactly what it would be shown had there been none. An appointment of format 6 names no devices, and stored logs must replay as they are.

**Test.** `nor_does_a_revoked_copy_of_a_device_that_an_admin_still_uses`, in the protocol's `snapshot_attacks.rs`. The test after it is the expected failure. Format 6 has none.

**Cost.** None.
