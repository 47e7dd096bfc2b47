# undo-3: a few bytes could make a circle's readers store a mebibyte, again and again

Status: fixed.

**How it showed.** Found by reading. A member with a modified library deletes a row that has been set aside. Each reader notes it and its descendants as [deleted since](promises-3-move-meets-a-delete.md), up to 1 MiB.
The conflicts stay, so the same delete did so each time.

**Cause.** Nothing asked whether a row had been noted already.

**Fix.** A row is passed over if it is among the circle's newest 4 MiB of deletions (`state/deleted_since.rs`). To have it noted again, she must first insert and delete several times as much.

**Test.** `deleting_a_row_that_was_set_aside_again_and_again_takes_no_more_room`, in `crates/circlestore-rows/tests/fold/undeleting.rs`.

**Cost.** Of two writes that delete such a row, only the first can be undone, as with any other row. No format changes.

**Attacked.** By reading only. What a repeated delete can still add is its own keys, which its author pays for. Nothing was found.
