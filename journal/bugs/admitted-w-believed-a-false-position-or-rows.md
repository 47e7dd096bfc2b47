# A device that had believed a false position, or loaded false rows, could only join again

Status: fixed.

**How it showed.** A relay tells a device a false position or receipt, and honest relays then answer `RelayRolledBack`. Or two users together publish and vouch for false rows, and a device loads them. Joining again lost its outbox.

**Cause.** Nothing made a device read the log again under its own identity.

**Fix.** The first half no longer held: to an honest relay such a device has followed another log, so an admin's [restart](../restarts.md) brings it back with its outbox.
For the second there is `circlestore reload`, or `Device::reload` (`sync/reloading.rs`). The next sync reads the log from its start, and loads a checkpoint only where the log has been trimmed.

If the log has been trimmed for the false checkpoint, no relay has the true rows any more, and a reload brings the false ones again. The SDKs for other languages do not have the call.

**Tests.** `a_device_that_has_loaded_false_rows_reloads_and_keeps_its_outbox`, in `attacks/vouching.rs`, shows the false rows and then the true ones.
`a_device_that_has_believed_a_false_position_or_receipt_goes_on_with_its_outbox_after_a_restart`, in `attacks/restart_gaps.rs`, needed no fix.

**Cost.** Two records in a folder, while a reload is under way. The device takes no write until it is back where it was.

**Attacked.** Devices were told to reload at random while they gave back and corrected, in 112 generated histories with crashes. Each ended as it should. No fault was found.
