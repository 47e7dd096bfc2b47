# schema-3: an appointment that had waited undid a standing-down behind a snapshot

Status: fixed.

**How it showed.** An admin appointed a colleague while she was offline. Another appointed him and stood him down. She came back after the roster's changes had been trimmed, and he was an admin again.

**The cause.** [The earlier fix](secrecy-4-a-stale-appointment.md) noticed a standing-down only as the device read that change.

**The fix.** A snapshot still has the periods of each user's rights. A device that starts from one rejects a queued appointment as `Superseded` if such a period has ended in the part that it skipped, and after the appointment was made.

**The test.** `an_appointment_that_has_waited_does_not_undo_a_standing_down_behind_a_snapshot`, in the simulation's `regressions/returns.rs`, failed without the fix.

**The cost.** A snapshot does not say who stood the user down. So an appointment is also rejected if it was queued behind the device's own standing-down, and that is in the skipped part.

**Attacked.** The test fails with the fix undone. An appointment still applies if the device had read the standing-down, or had queued it just ahead and not sent it: `a_snapshot_overtakes_no_appointment_that_was_made_in_the_knowledge_of_a_standing_down`.
Only read: a snapshot cannot leave out a period of a right that the device knew of, and an appointment that a copy of the device may have logged is treated as in doubt.
