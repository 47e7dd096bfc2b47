# relook-2: the directory took back a person's revocation

Status: fixed.

**Found by.** Independent testing of the fixes to the directory.

**How it showed.** A run suspended a leaver, the same admin revoked her by hand, and an old file reinstated her.

**Cause.** The second revocation changed nothing in the roster, so the run still took the suspension for its own. The fix of known-24 had brought that.

**Fix.** On the directory's own device, `revoke` takes its users out of those whom runs may reinstate. Another device's suspension is now logged although the motion is the same. A run retracts only its own device's proposals, and brings back nobody whom another proposal holds.

**Test.** `a_run_does_not_reinstate_its_leaver_once_a_person_has_revoked_him_too` and `a_run_does_not_reinstate_a_leaver_whom_its_admin_has_revoked_on_another_device`, in `directory_mishaps.rs`.

**Cost.** A rule of format 8. The second suspension is one of the admin's 16 proposals.
