# mended-5: a restored directory device reinstates a leaver whom its admin had revoked

Status: fixed.

**Found by.** Independent testing of the fixes.

**How it showed.** A run suspended a leaver, the folder was backed up, and its admin revoked her by hand there. The restored folder's next run reinstated her.

**Cause.** On one device the second suspension is `Unchanged`, so only the folder records it.

**Fix.** A person's revocation of a run's leaver also names one of the leaver's devices. It then differs from the run's suspension, and is logged. No run retracts a proposal that names a device.

**Test.** `a_restored_folder_does_not_reinstate_a_leaver_whom_its_admin_has_revoked_since_the_backup`, in `directory_mishaps.rs`.

**Cost.** Such a leaver has two suspensions, and each must be reinstated.
