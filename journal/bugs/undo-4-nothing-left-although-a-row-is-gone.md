# undo-4: an undo reported `left: 0` although a row was not back

Status: fixed. The rows were right, and only the count was wrong.

**How it showed.** Seeds 3551 and 6696 at e96bb40f.

**Cause.** `left` was counted from the records and conflicts that remained after the undo. Two paths removed one without bringing its row back.

- In 3551 a write deleted a circle's row and nulled a reference to the store. The reference outlasts the retention, and the row does not. The row's record was then marked `spent`, like one that an undo has used.
- In 6696 a delete in the store set a circle's row aside, and a member's late write deleted that row too. The undo rightly left it out, but took its conflict away before counting.

**Fix.** A forgotten row's record becomes `expired`, which has no content, cannot be named, and counts as left. Rows that an undo leaves out are counted before their conflicts go.

**Not chosen.** The simulation's checker could have excused both rows. But an app takes `left: 0` to mean that all is back, so the checker is unchanged.

**Limits.** An expired record has no key, so it counts even if someone has inserted the row again. An audience that has forgotten all of a write's records counts none.

**Tests.** `an_undo_counts_a_row_as_left_if_it_was_forgotten_beside_a_reference_that_lasts` and `an_undo_counts_a_row_that_was_set_aside_and_then_deleted_as_left`.
