# After a restore, a write showed as lost although its changes were there

Status: fixed.

**How it showed.** It was one of the known limits of a restart. A write had reached the lost log, and its author had not heard of that. Her device sent it again while the
admin's was restating the store, and it lost to its own restated rows.

**Cause.** Only a device that had read further than the backup waited for the restarting device.

**Fix.** A device also waits if it has a pending write from before the restart that it may have sent. By the time that the restarting device is done, the log says whether
its rows hold that write.

**Test.** `a_write_is_not_sent_again_onto_restated_rows_that_hold_it`, in `crates/circlestore-sim/src/restoring/scenes.rs`.

**Cost.** Such a device's outbox waits until the restarting device is done, or until another admin restarts the store. A write that is already on its way when the restart
begins is not held back.

**Attacked.** With a restarting device that is lost midway. The waiting write kept another admin's restart from being sent: [seeds-2](seeds-2-second-restart-stuck-behind-a-write.md), now fixed.
