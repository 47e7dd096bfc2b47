# mended-7: a leaver who was listed by user id elsewhere stayed in silently

Status: partly fixed.

**Found by.** Independent testing of the fixes.

**How it showed.** One device's file listed a user by her id. On another device, a run with `--revoke` whose file lacked her left her in the store.

**Cause.** Only the first device's folder recorded that a file had listed her. Her sealed name, which marks those whom a directory has enrolled, cannot change.

**Fix.** An admin's run grants her `Listed`, a right that allows nothing, from format 8 on. Every device then takes her for a leaver once its file lacks her.
A right was chosen since the roster, its snapshots and a restore already carry those. Taking everyone who loses a directory's circle for a leaver was not: a manager may have added a guest by hand.

**What is left.** A right needs a user, so someone who was listed only while she was invited is known to that device alone, until an admin's next run lists her. Nothing records a listing from before format 8, and no fix can recover one. A run warns when such a user loses a circle.

**Test.** `another_admins_device_shuts_out_a_leaver_who_was_listed_by_her_user_id_in_no_circle`, in `directory_mishaps.rs`, and an expected failure after it. The program before the fix revoked nobody in that case.

**Cost.** One entry and one round trip for each such user, once. A relay sees who they are.
