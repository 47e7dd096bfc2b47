# verdicts-18: an edit shows the row of a move that has lost

Status: fixed.

**Found by.** Independent testing of verdicts.

**How it showed.** An outsider read a private note in the store's conflicts.

**Cause.** The edit went out with its content.

**Fix.** It awaits the move's verdict, and goes out empty unless that applied.

**Test.** `attacks/lost_predecessors.rs`, `an_edit_of_a_moved_row_is_shown_to_its_new_audience_only_if_the_move_applies`.

**Cost.** A round trip. Only its author's outbox keeps the content.
