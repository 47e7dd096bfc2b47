# watch-5: a member who was added again after a restart removed herself

Status: fixed.

**How it showed.** A member had been removed from a circle before the backup. After the restart a manager added her again. The add ended as `applied`, and then her own device took her out, although nobody had asked for that.
Nothing was leaked. The promise check reported it under P83, with seed 7734 and `--trimmed --storm`.

**Cause.** As it rewinds, a device lists each former member whose removal the restored rosters do not show, and puts her out until the log has a later one.
Once a circle's roster has had a snapshot, a device whose user has left it is not shown that roster. So hers took a removal that the backup had for a lost one. [ops-4](ops-4-a-member-cannot-be-added-again.md) is the same fault for a removal that was given back.

**Fix.** In a circle that is not shown, a removal at the former position or later counts too (`Absent::extend`). A dishonest relay gains nothing by that, since it chooses where the log that it shows ends.

**Test.** `a_member_whose_removal_is_behind_a_snapshot_can_be_added_again_after_a_restart`, in `attacks/restart_gaps.rs`.

**Cost.** None.

**Attacked.** A lost removal that is given back at an earlier position was staged, and showed [halves-2](halves-2-an-add-after-a-returned-removal-is-undone.md). A relay that hides a circle from a member was only reasoned about.
