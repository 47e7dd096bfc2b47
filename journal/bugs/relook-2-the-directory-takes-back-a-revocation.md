# relook-2: the directory took back a person's revocation

Status: fixed on the directory's own device. Found by independent testing of the fixes to the directory.

**How it showed.** A run suspended a leaver, the same admin revoked her by hand, and an old file reinstated her.

**Cause.** The second revocation changed nothing in the roster, so the run still took the suspension for its own. The fix of known-24 had brought that.

**Fix.** `revoke` takes its users out of those whom this device's runs may reinstate. A revocation on another device of the same admin logs only a notice, which names nobody. That part is open.

**Test.** `a_run_does_not_reinstate_its_leaver_once_a_person_has_revoked_him_too`, in `directory_mishaps.rs`.

**Cost.** None measured.
