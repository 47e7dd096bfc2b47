# phone-3: a forgotten link could still erase its maker's device, if she had since become an admin

Status: fixed.

**How it showed.** As in [last-1](last-1-a-forgotten-link-erases-a-device.md), Ann cancelled a link, and a snapshot made her roster forget it. She was then made an admin. A relay went back to when the link was good, and a thief used it to revoke her phone.
The phone erased the only copy of a circle.

**Cause.** No roster forgets an admin's devices, so an unknown device of an admin's was taken for a new one. But a roster can have forgotten it before she became an admin.

**Fix.** That exception holds only if the restored log has her as an admin too (`may_end` in `sync/restart/rewind.rs`).

**Test.** The third case of `a_cancelled_link_erases_no_device_that_has_forgotten_it`, in `attacks/restored_members.rs`. It failed before the fix.

**Cost.** That of last-1 now also falls on a user who became an admin after the backup.

**Limits.** A relay could get past this if an admin's device made her an admin in the false log.

**Attacked.** By reading only. The change only narrows who may erase the device. Nothing was found beyond the limits above.
