# owed-5: a join could not be finished if a snapshot kept an earlier replacement code

Status: fixed.

**How it showed.** As [codes-3](codes-3-a-forgotten-replacement-code.md), if its user had been given two replacement codes. The snapshot forgot the one that she had used, and kept the other for the history of one of her circles.

**Cause.** Using one code ends both at the same position. The one that stayed was taken for the device's own, so the device did not count as having come by a forgotten code.

**Fix.** A relay proposes to forget such codes only together (`StoreRoster::forgettable`). Which snapshots are valid has not changed.

**Test.** `a_snapshot_keeps_a_used_replacement_code_unless_the_roster_then_shows_that_it_is_forgotten`, in the protocol's `snapshot_attacks.rs`, failed without the fix.

**Cost.** A roster can keep an ended code for longer.

**Attacked.** Only read. An ended code that stays for another reason holds back only those of the same user that ended with it. The sponsors of all that stay are kept afterwards, so the proposal is still valid.
