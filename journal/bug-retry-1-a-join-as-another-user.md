# retry-1: a `join` with one user's invite succeeded as another user

Status: fixed.

**How it showed.** A `join` with Ben's invite was killed after the relay had saved it. A `join` with Cleo's invite in the same folder then succeeded, and the device acted for Ben.

**Cause.** A join keeps the keys of an unfinished one, since that may have used up its code. The relay knew those keys and welcomed the device, so the second code was never looked at.

**Fix.** At its first welcome a device checks that its code is for the user whom it acts for (`Enrolment::check_user`). Otherwise it fails as `DeviceExists`, and sends nothing.
The first code still finishes the join, and the second is unused.

**Tests.** In `crates/circlestore/tests/attacks/second_joins.rs`. The first fails without the fix.

**Cost.** None.

**Limits.** A second code that the roster lacks is not checked, since a snapshot forgets used codes and it may be the device's own. The command prints the name of the user who has joined.
