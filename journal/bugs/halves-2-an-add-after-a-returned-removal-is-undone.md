# halves-2: a member whose removal had been given back removed herself after a new add

Status: fixed.

**How it showed.** A member's removal was lost, and given back at an earlier position. The circle's roster then had a snapshot, and her device returned. A manager added her again, and her own device took her out. That breaks P83.

**Cause.** Her device is not shown that roster as it rewinds. The fix of [watch-5](watch-5-an-add-after-a-restart-is-undone.md) counted a removal there only from its former position on.

**Fix.** In a circle that is not shown, any removal counts that follows the start of her last period (`Absent::extend`).

**Test.** `a_member_whose_removal_was_given_back_behind_a_snapshot_can_be_added_again`, in `attacks/restart_outcomes.rs`.

**Cost.** If the lost part had removed, added and removed her, the first removal may pass for the last in a circle that is not shown. That was not staged.
