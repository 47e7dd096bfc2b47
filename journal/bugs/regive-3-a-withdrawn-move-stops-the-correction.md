# regive-3: a lost move that was withdrawn kept both its circles from being corrected

Status: fixed.

**How it showed.** Seed 30189 of the generated restart histories. A lost move that had applied came back as lost, and other rows of its circle stayed set aside, or stayed although their parents had been deleted. One restore is enough.

**Causes.** A giver withdraws a lost move if its part for a circle would now lose.

- This one lost only to a child that had been set aside in the lost log, and that the correction had yet to take away. A giver lets a write pass such a row unless a new write has reached it.
  She took that to be so if a new write had reached any row of the child's table.
- A withdrawn move has no changes, so no member knew which rows to leave alone. Each gave up correcting both circles.

**Fix.** The giver looks whether a row that a new write has reached descends from the one that is deleted (`FormerCircle::has_a_marked_descendant`).
A member takes a withdrawn move's rows from the signed write that comes back, and leaves only those (`FormerCircle::leave_moved`).

**Tests.** `a_lost_move_applies_although_a_new_write_has_reached_a_child_of_another_row`, in `attacks/restart_histories.rs`, and `a_lost_move_that_is_withdrawn_keeps_no_other_row_from_being_corrected`, in `attacks/restart_order.rs`.
Each failed without its part. Only their author has tried them.

**Cost.** For each delete that she gives back, a giver reads the circle's rows in the tables below it, if a new write has reached one of those tables. That was not timed.

**Limits.** This was read, and not staged. A move still ends the correction if its own author sends it again as withdrawn, having had no receipt for it. Nothing in the log then names its rows.

**Attacked.** The two generated stories with new writes held for seeds 40000 to 40039. The search for a descendant was only read, and nothing was found.
