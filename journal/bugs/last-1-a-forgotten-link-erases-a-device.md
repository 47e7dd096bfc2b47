# last-1: a link that had been cancelled long ago could erase its maker's device

Status: fixed.

**How it showed.** Ann cancelled a link, and a snapshot made her roster forget it. A relay went back to when the link was good. A thief used it, and revoked her phone.
The phone believed that, and erased the only copy of a circle. A stolen device that had been revoked and forgotten would have done as well.

**Cause.** Since [heirs-2](heirs-2-a-replaced-device-keeps-its-rows.md), a device believed any that had been linked from a live one of its user's. It took one that it had forgotten for a new one.
For a replacement code it went by the position, but a relay can log an old entry late.

**Fix.** A device or a replacement code that it does not know counts only if the restored roster has forgotten as much as its own (`may_end` in `sync/restart/rewind.rs`).

**Tests.** In `attacks/restored_members.rs`: `a_cancelled_link_erases_no_device_that_has_forgotten_it` failed before, with the link logged early and late.
`a_device_that_had_read_further_erases_itself_for_one_that_was_linked_since_the_restore` keeps the honest case.

**Cost.** If the backup is older than the store's latest snapshot, a device that such a newcomer ends stays at `RelayRolledBack` with its rows. It is still shut out.

**Limits.** A relay could get past this if an admin's device signed a snapshot of the false log.

**Attacked.** A user who became an admin after her link was forgotten [broke it](phone-3-forgotten-link-of-a-later-admin.md). Two snapshots with one horizon were considered by reading, and hold.
