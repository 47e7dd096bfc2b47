# A replacement code erased the circles that its user alone was in

Status: fixed.

**How it showed.** Using the code revoked a phone that held the only copy of a circle. The admin had been asked nothing.

**Cause.** Making the code did not look at what it would empty.

**Fix.** It fails with `WouldDestroy` and lists those circles, unless it is given `--destroy`. The check is made when the code is made, and not when it is used.

**Test.** `a_replacement_code_that_would_erase_a_circle_needs_destroy`, in `attacks/last_copies.rs`.

**Cost.** One more flag for such a user.
