# restart-6: a move that comes back can lose its rows

Status: fixed.

**How it showed.** A lost move took a row from one circle to another. When it came back, another row had that key there. The move lost in that circle and applied in the first, and the row was in neither, nor in any conflict.
After a second restore, a correction also deleted a row whose insert its author had not read.

**Cause.** A move that loses leaves no conflicts, since its guards keep it from losing in one part alone. One that is given back has no such guards.
And a member left alone only the rows that an unread write had changed, not those that it had found in its way.

**Fix.** In format 6 a giver marks every move. If one loses in the circle that its rows enter, and there alone, they become conflicts. A member leaves alone all the rows that an unread write names.

**Test.** `a_lost_move_keeps_its_row_as_a_conflict_if_a_new_row_has_taken_its_place`, in `attacks/restart_order.rs`. Seed 2226 of the generated histories with crashes failed without the fix.

**Cost.** A third value of `Undisputed` in the store's format. A store of format 5 keeps the fault.

**Attacked.** Its test fails with the fix undone. No move lost a row in over a thousand more generated histories. A correction did, after a second restore, which is fixed under [restart-7](restart-7-conflicts-that-differ-after-a-correction.md).
