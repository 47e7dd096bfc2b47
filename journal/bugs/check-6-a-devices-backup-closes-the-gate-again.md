# check-6: a device's backup closes a restored relay's gate again

Status: fixed.

**How it shows.** A relay has been restored, and an admin has restarted the store. A manager's device has written since. Then a copy or a backup of that device, from before the restart, connects.
From then on every member's writes to her circles stay pending, and a sync fails as `RelayRestored`. If the device is an admin's, that holds for the whole store. Only another restart ends it. No write is lost.
[The promise check](../../deploy/promise-check/README.md) found it with seed 7206, as two devices that never synced again.

**Cause.** The copy's greeting names the lost history. `RestoreGate::after_disagreement` takes that for news of a second loss, since the log has an entry by that device id after the restart. But the entry is the other copy's, and this one is only late.

**Fix.** The gate keeps each such claim by itself, and lifts it when the device greets from this log, as the copy does once it has followed the restart. An admin who is about to restart a second time greets in that way too.
So a lifted claim closes the gate again from the next restart until its author has given back what she has.

**Cost.** Writes wait between the copy's two greetings. If it never makes the second, they wait until another copy greets or an admin restarts. After a second loss by copying a folder back, the gate is open between the restarting device's rewind and its restart.

**Test.** `an_admins_backup_from_before_the_restart_does_not_close_the_gate_again`, in `crates/circlestore/tests/attacks/restore_gate.rs`, failed without the fix. The two tests before it have a manager's copy, and the second restart.

**Attacked.** By reading. Only a greeting under the same id lifts a claim, so no other device can open the gate. No relay of e911abe3 wrote a gate, so its layout binds no older folder.
