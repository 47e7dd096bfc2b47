# A name that fitted two people picked one of them

Status: partly fixed.

**How it showed.** `circle add team sam` added the Sam who was on the staff, and not the one who was invited. `invite --replace sam` chose the Sam who still had her phone.

**Cause.** Users, invited people and former users were searched in turn, and the first match won.

**Fix.** One query searches all who could be meant, and fails with `AmbiguousName` if several fit.

**Test.** `a_name_that_fits_a_user_and_an_invited_or_former_one_is_refused`, in `attacks/last_copies.rs`.

**Cost.** None.

**Attacked, and what is left.** A name is looked up in the roster that the device has, and not again when the change is sent. A manager who has not synced since a namesake was invited therefore adds the older one. No fix has been tried. `a_name_that_has_come_to_fit_two_people_since_the_last_sync_adds_neither`, in `end_to_end/membership.rs`, is expected to fail.
