# tables-23: a spanning write ends `lost`, and its store delete applies

Status: fixed.

**Found by.** Independent testing of rows and tables.

**How it showed.** After three costly losses, a circle's plain insert lost alone.

**Cause.** It was charged for the rows that the store's delete set aside.

**Fix.** From format 8 those cost no reach.

**Test.** `attacks/lost_predecessors.rs`, `earlier_costly_losses_do_not_make_a_spanning_write_apply_by_half`.

**Cost.** A rule of format 8.
