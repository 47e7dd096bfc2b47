# A used code still opens the wraps that a relay has kept

Status: open.

**How it shows.** A link is used, and its text leaks later. With the wraps that a dishonest relay has kept, it opens the keys of its user's circles, and so all that is written until their epochs end.
Also, `join` in a script takes a link where an invite was meant, with a warning, unless it is given `--expect` or `CIRCLESTORE_EXPECT`.

**Cause.** Keys are wrapped for a code so that it works while its maker is offline. Using it closes no epoch.

**Why it is open.** Nothing can take back a wrap, so such a code always opens the whole history up to its use. Closing epochs at each join would protect only later writes.
It would also make every join cost what a revocation does: writes to the store wait while its key is wrapped for every device, and a link needs an opening in each of its user's circles.
Whoever fears that a used code has leaked can end the epochs with `reset`. Refusing links in scripts by default would break every script that links a device.

**What was tried.** A device that had joined with a code opened a new epoch in each of its user's circles whose open epoch was older than the join. That is one more task in `sync/send/key_upkeep.rs`, and changes no format.
The used link then opened no later write to a circle. The attacks, the end-to-end tests and 200 seeds of the simulation held. But the lab's founder and its light devices do not follow an epoch that begins while a store is being built.
After a first change to them, five of the lab's twelve tests still failed, with light devices that lacked a key, and the cause was not found. So it was left out. It would not cover the store's key, which would cost a wrap for every device at each join.

**Test.** `a_used_link_opens_no_key_that_seals_later_writes`, in `attacks/shutting_out.rs`, is expected to fail.
