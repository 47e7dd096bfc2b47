# siege-3: after a second restore, a restating deleted a row that had been entered again

Status: fixed.

**How it showed.** It was staged in an attack on [halves-4](halves-4-a-restating-brings-in-a-write-that-lost.md). A lost write was sent again and lost, and its author entered one of its rows again.
A manager read all that, but the relay was restored once more before he had restated the circle. His restating then deleted the row, with no conflict. That breaks P8.

**Cause.** The fix of halves-4 takes such a write's rows out of the former rows whenever the write is folded. The second rewind folded it again, and took out the equal row of the later write. The former rows do not follow a write twice, so that row did not return.

**Fix.** The rows are taken out once. The write is then marked as one that had lost (`note_lost_in_former`).

**Test.** `a_row_that_is_entered_again_after_its_write_has_lost_outlasts_a_second_restore`, in `crates/circlestore/tests/attacks/restart_outcomes.rs`, failed without the fix. Only its author has tried it.

**Cost.** None.
