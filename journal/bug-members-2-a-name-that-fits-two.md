# A name that fitted two people picked one of them

Status: fixed.

**How it showed.** `circle add team sam` added the Sam who was on the staff, and not the one who was invited. `invite --replace sam` chose the Sam who still had her phone.

**Cause.** Users, invited people and former users were searched in turn, and the first match won.

**Fix.** One query searches all who could be meant, and fails with `AmbiguousName` if several fit.

**Test.** `a_name_that_fits_a_user_and_an_invited_or_former_one_is_refused`, in `attacks/last_copies.rs`.

**Cost.** None.
