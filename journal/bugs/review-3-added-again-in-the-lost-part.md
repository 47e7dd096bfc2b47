# A member who had been added again lost her writes in a restart

Status: fixed.

**How it showed.** Cleo was removed from a circle before the backup, and added again after it. She saved one note and queued another. After the restart her device connected before the manager's, and neither note reached the circle.

**Cause.** The restored log still ended with her removal, so her device purged the circle, with the writes that it owed.

**Fix.** It waits while the restart is open and it has read an add of her user that the log has not got back.

**Test.** `a_member_who_was_added_again_in_the_lost_part_keeps_her_writes_until_that_is_back`, in `attacks/restart_gaps.rs`.

**Cost.** If that add never comes back, her purge and her outbox wait until the restart ends, or for the retention. The circle's rows are out of view meanwhile.

**Attacked.** It held on the command line where she had been added twice, made read-only or removed again, where the removal was lost too, on a device that she had linked, and across two restores. Where the restart ended first, her saved write was erased: [keys-4](keys-4-a-second-add-that-never-comes-back.md), now fixed.
