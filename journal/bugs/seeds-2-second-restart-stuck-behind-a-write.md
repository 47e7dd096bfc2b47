# An admin could not take over a restart while a write of hers waited for it

Status: fixed.

**How it showed.** By reading, and then in a staged test. The restarting device was lost midway. Another admin had read no further than the backup, and had a pending write from before
the restart. She called `restart_store`, as the guide says. It was never sent, and the restart never went on.

**Cause.** Since [an earlier fix](sim-9-write-sent-again-onto-restated-rows.md), such a write holds the outbox until the restarting device is done. A queued restart went ahead of the outbox
only on a device that had something to give back.

**Fix.** It goes ahead on every device that is waiting for the restarting one.

**Test.** `an_admin_whose_write_waits_for_a_lost_restarting_device_can_restart_the_store_again`, in `crates/circlestore-sim/src/restoring/scenes.rs`.

**Cost.** None. If the lost device had restated only some rows, her write is sent without knowing whether those hold it, and can then show as lost.

**Attacked.** Someone else lost the restarting device at each of seven moments, with and without rows for it to restate. They also queued a circle, a second write and an earlier restart ahead of the new one. Every outbox drained, and each row was there once on the three devices that they looked at.
The cost above is real: at two of the seven moments her write showed as lost, with `DuplicateKey`, although the restated rows held it. If the lost device had begun to restate, the other members stay at work for up to five minutes after the new restart, which is the wait of `sync/restart/waiting.rs`.
