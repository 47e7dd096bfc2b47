# regive-1: a manager whose removal was lost let a stranger in under another manager's add

Status: fixed.

**How it showed.** In the lost part Ben added Dan to a circle, and removed Mallory, its other manager. After the restart an admin gave her a replacement code for Dan, and she gave Ben's add back for the device that used it.
Ben's device then removed her again, but not that device, which read his next note.

**Cause.** The fix of [check-8](check-8-a-lost-add-does-not-come-back.md) lets a manager give an add back for other devices, since she could add them anyway.
But a device that has seen her removed puts out whomever she has added since. It judged this add by its first author, and so took the stranger for Ben's choice.

**Fix.** An add that is given back for other devices counts only if its giver is trusted too (`Absent::follow_change`).

**Test.** `a_manager_whose_removal_is_lost_does_not_pass_a_stranger_off_under_anothers_add`, in `attacks/restart_rosters.rs`, failed without the fix. Only its author has tried it.

**Cost.** None. No rule of the rosters changes.

**Attacked.** Only read, by someone who had not written the fix. An altered add is also judged by its giver where it comes in the line of a snapshot. Nothing was found.
Staged later: the removed manager gives the add back unchanged, and then confirms a stranger's keys. The stranger is put out. An add of his own behind a snapshot got through, which is [siege-4](siege-4-a-snapshot-hides-a-removed-managers-add.md).
