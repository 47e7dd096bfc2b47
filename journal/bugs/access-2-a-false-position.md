# One false position kept a revoked device's key in use

Status: fixed.

**How it showed.** A relay sent a circle's opening first, and numbered it after a revocation that it sent later. The revocation then did not close that epoch. The same lie about an add let an admin in without a confirmation.

**Cause.** A position was compared only with the last of its own roster.

**Fix.** A device, or a code, refuses a change of the store's roster unless it lies after the last change of every circle that it knows (`RosterOrder`). A relay needs no such check, since it numbers the entries itself.

**Tests.** `a_device_that_has_read_a_revocation_does_not_seal_with_the_revoked_devices_key` and `an_admin_and_a_relay_cannot_get_a_circles_key_without_a_confirmation`, in `attacks/access.rs`.

**Cost.** One pass over the known circles for each message that changes the store's roster.

**Attacked.** With a circle's snapshot in place of the opening. That worked: see [forgery-3](forgery-3-a-revocation-numbered-before-a-snapshots-epoch.md).
