# A name that fitted two people picked one of them

Status: fixed.

**How it showed.** `circle add team sam` added the Sam who was on the staff, and not the one who was invited. `invite --replace sam` chose the Sam who still had her phone.
After a first fix, a manager who had not synced since the second Sam was invited still added the first.

**Cause.** Users, invited people and former users were searched in turn, and the first match won. And a name was looked up only when the change was queued.

**Fix.** One query searches all who could be meant, and fails with `AmbiguousName` if several fit. The names that a request has used are kept with its item (`storage/names.rs`).
The device looks them up again before it sends the item, and rejects it as `AmbiguousName` if one fits someone else. That holds for users and circles, in changes of members and in moves of rows,
on the command line and in the SDKs. A Rust app gets it through `Device::noting_names`.

Two namesakes do not count. One is a circle that the same device created after the item. The other is a circle that was created by someone whom the item removes, who could otherwise stop her own removal.

**Tests.** `a_name_that_fits_a_user_and_an_invited_or_former_one_is_refused`, in `attacks/last_copies.rs`. In `end_to_end/membership.rs`, `a_name_that_has_come_to_fit_two_people_since_the_last_sync_adds_neither` and the last three that speak of names.

**Cost.** A change by name, even a revocation, can be rejected although its author meant the first bearer. She repeats it with the id. The folder has one more record for such an item, and there is one more kind of rejection, which no relay sends.

**Attacked.** A backup sent a rejected move, and an ambiguous item kept a reset back: [audit-5](audit-5-an-ambiguous-name.md).
