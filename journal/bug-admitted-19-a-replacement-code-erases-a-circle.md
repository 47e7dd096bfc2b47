# A replacement code erased the circles that its user alone was in

Status: partly fixed.

**How it showed.** Using the code revoked a phone that held the only copy of a circle. The admin had been asked nothing.

**Cause.** Making the code did not look at what it would empty.

**Fix.** It fails with `WouldDestroy` and lists those circles, unless it is given `--destroy`. The check is made when the code is made, and not when it is used.

**Test.** `a_replacement_code_that_would_erase_a_circle_needs_destroy`, in `attacks/last_copies.rs`.

**Cost.** One more flag for such a user.

**Attacked, and what is left.** Neither this check nor a removal's counts the replacement codes that are still out. So codes for both of a circle's two members erase it, and so does one code if the other member then leaves. The roster has those codes, and a user with one and no paper key should count as holding no key. That has not been tried. `replacement_codes_for_all_of_a_circles_members_need_destroy`, in `end_to_end/membership.rs`, is expected to fail.
