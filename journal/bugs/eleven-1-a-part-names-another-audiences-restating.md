# eleven-1: a strict write named the restating of another audience

Status: fixed.

**How it showed.** A manager restated a circle, and nobody restated the store. A member then gave back a strict write to the store. It applied, although new writes had changed its row and changed it back.
The store's part also carried the id of the circle's restating write, which every member of the store could read. It came with the fix of [watch-1](watch-1-a-claim-loses-on-a-restated-row.md), and was never released.

**Cause.** A device kept one list of restating writes for all audiences, and a strict part named the first of them.

**Fix.** The list is kept for each audience, and goes with that audience's former rows (`sync/restart/claims.rs`).

**Test.** `a_circles_restating_does_not_loosen_a_strict_write_to_the_store`, in `attacks/restart_outcomes.rs`. It checks the verdict. That the id was shown is from reading the code.

**Attacked.** Only read. A part names no write that it would not have named before, and no roster rule is touched.

**Cost.** None. No verdict on an existing log changes.
