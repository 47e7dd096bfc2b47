# A used code still opens the wraps that a relay has kept

Status: open.

**How it shows.** A link is used, and its text leaks later. With the wraps that a dishonest relay has kept, it opens the keys of its user's circles, and so all that is written until their epochs end.
Also, `join` in a script takes a link where an invite was meant, with a warning, unless it is given `--expect` or `CIRCLESTORE_EXPECT`.

**Cause.** Keys are wrapped for a code so that it works while its maker is offline. Using it closes no epoch.

**Why it is open.** No fix has been built. Nothing can take back a wrap, so such a code always opens the whole history up to its use. Closing epochs at each join would protect only later writes.
It would also make every join cost what a revocation does: writes to the store wait while its key is wrapped for every device, and a link needs an opening in each of its user's circles.
Whoever fears that a used code has leaked can end the epochs with `reset`. Refusing links in scripts by default would break every script that links a device.

**Test.** `a_used_link_opens_no_key_that_seals_later_writes`, in `attacks/shutting_out.rs`, is expected to fail.
