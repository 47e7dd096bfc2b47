# retry-1: a `join` with one user's invite succeeded as another user

Status: fixed.

**How it showed.** A `join` with Ben's invite was killed after the relay had saved it. A `join` with Cleo's invite in the same folder then succeeded, and the device acted for Ben.

**Cause.** A join keeps the keys of an unfinished one, since that may have used up its code. The relay knew those keys and welcomed the device, so the second code was never looked at.

**Fix.** At its first welcome a device checks that its code is for the user whom it acts for (`Enrolment::check_welcome`). Otherwise it fails as `DeviceExists`, and sends nothing.
The first code still finishes the join, and the second is unused.

**Tests.** In `crates/circlestore/tests/attacks/second_joins.rs`. The first fails without the fix.

**Cost.** None.

**Attacked.** The second code was not checked if the roster lacked it, so an invite that its maker had yet to send still let the device go on as the first user.
A device's signatures say which code it has used, even after a snapshot. Any other code that the roster lacks now fails as `InviteEnded`, and `nor_does_it_go_on_as_the_first_user_if_the_log_has_yet_to_get_the_second_invite` fails without that.
A second link could also accuse an honest relay: see [trust-14](trust-14-a-snapshot-skips-the-check-of-a-code.md).

That check refused a replacement code that a snapshot had forgotten: [codes-3](codes-3-a-forgotten-replacement-code.md), now fixed.
