# A sync did not ask for a missing key while the device was pausing

Status: fixed.

**How it showed.** In about one seed of 15,000 a device still lacked a key that a member held, seconds after the faults had stopped. A dishonest member had answered its asks with
false wraps for a while.

**Cause.** After four false answers a device pauses, for twice as long each time and for up to 15 minutes. Only a new connection ended that. So a user whose admin had removed
the liar could sync and still get `BadKey`, and a manager might then reset a key that was not lost.

**Fix.** A sync that the app asks for ends the pause, a second after the last ask at the soonest. It does so at most 16 times for one key on one connection, so a day's asks still fit the budget.

**Tests.** `a_sync_asks_for_a_key_again_although_bad_answers_have_made_the_device_pause`, in `crates/circlestore-sim/src/regressions/withheld_keys.rs`. A unit test in
`key_upkeep.rs` counts a day's asks of an app that syncs twice a second.

**Cost.** A liar can draw up to 16 more asks from such an app. A device whose app never asks for a sync still waits out its pause.

**Attacked.** By reading only: repeated syncs do not use up the 16 early asks while one is already due. Nothing was found.
