# known-11: a move into the store loses, and outsiders read its row

Status: fixed.

**Found by.** A review of what the journal and the docs admit, and then a script on the real programs.

**How it showed.** Another write took the key while the move was on its way.

**Cause.** The store's summaries told only of deletes, so no guard could see that.

**Fix.** From format 8 they list writes to tables that rows can move to, and a move's guard names those. A guard against any write to the store would starve. An undo names records and no table, so one that takes the key just then is not seen.

**Test.** `attacks/overtaken_deletes.rs`, `a_move_that_another_write_overtakes_in_the_store_goes_out_without_its_rows`.

**Cost.** A few bytes on such writes, and relays see those tables' numbers.
