# A device with more than 4,096 undecided writes never synced again after a trim

Status: fixed.

**How it showed.** A device had 4,200 saved writes with no verdict, and was away for longer than the retention. Every later sync failed as `RelayRolledBack`.

**Cause.** At a greeting, each saved item had to be among the relay's receipts. A relay keeps only the last 4,096 receipts of a device's trimmed entries.

**Fix.** An item may be missing if it lies after the data cursor and a later entry of the device is listed (`is_any_unlisted` in `sync/receive/own_writes.rs`). The device does not count on the number 4,096. A relay that
has lost the device's latest entry is caught as before.

**Tests.** `a_device_syncs_although_the_relay_has_forgotten_the_receipts_of_its_undecided_writes`, in `crates/circlestore/tests/attacks/outbox.rs`, failed before the fix.
`a_relay_that_has_lost_a_devices_latest_saved_write_is_still_caught` is its control. With the fix undone, the simulation, whose relays now forget receipts, failed 1 of the 28 such seeds
below 200. The mutant is `no-receipt-may-be-forgotten`.

**Cost.** A relay that drops a write and lists a later one is caught later than it was: after the load, by the count of the author's writes, or at the first greeting after the cursor has passed the write.

**Attacked.** The simulation's seeds with gaps in the receipts were run with a stricter check on which items may end `unknown`. No device was stuck. A device with no copy that misses a write's receipt, and then outstays it, shows that write as `unknown`.
