# mended-5: a restored directory device reinstates a leaver whom its admin had revoked

Status: fixed.

**Found by.** Independent testing of the fixes.

**How it showed.** A run suspended a leaver, the folder was backed up, and its admin revoked her by hand there. The restored folder's next run reinstated her.

**Cause.** On one device the second suspension is `Unchanged`, so only the folder records it.

**Fix.** A run retracts only the suspensions that its folder records as a run's. A person's revocation that would repeat one also names one of the leaver's devices, so that it is logged.
At first every such revocation named a device, which caused [afresh-5](afresh-5-two-admins-revoke-a-leaver-in-vain.md).

**Test.** `a_restored_folder_does_not_reinstate_a_leaver_whom_its_admin_has_revoked_since_the_backup`, in `directory_mishaps.rs`.

**Cost.** Such a leaver has two suspensions, and each must be reinstated.
