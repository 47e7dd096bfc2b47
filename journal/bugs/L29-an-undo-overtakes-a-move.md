# L29: a move into the store that loses to an undo shows its rows

Status: fixed.

**Found by.** A review of what the journal and the docs admit.

**How it showed.** The relay admitted the move, which then lost.

**Cause.** An undo's summary listed no table that it inserts into.

**Fix.** Where rows can move to the store, an undo has no summary, so it fails every guard.

**Test.** `attacks/overtaken_deletes.rs`, `so_does_a_move_that_an_undo_overtakes`.

**Cost.** A spanning write that meets such an undo catches up first.
