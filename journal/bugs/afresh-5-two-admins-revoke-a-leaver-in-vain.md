# afresh-5: two admins' revocations of a directory's leaver did not make it final

Status: fixed.

**Found by** independent testing of the fix of [mended-5](mended-5-a-restored-directory-device-reinstates-a-leaver-whom.md).

**How it showed.** A run suspended two leavers. Its admin revoked one with `--destroy`, and then a second admin did. The leaver stayed suspended, with her rows.

**Cause.** That fix added a device to the first admin's revocation, so the second's was another motion.

**Fix.** A device is added only where the revocation would repeat the run's own suspension, which the second admin's then matches. Otherwise it is logged as it is, and a run tells it from its own by the folder's list of those.
Comparing motions without their users' devices was not chosen, since that changes verdicts.

**Test.** `two_admins_revocations_of_a_runs_leaver_make_it_final_in_either_order`, in `directory_mishaps.rs`.

**Cost.** A restored folder does not reinstate from a suspension that a run made after the backup. It warns, and an admin uses `reinstate`.
