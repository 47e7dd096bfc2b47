# known-22: a snapshot from between two recoveries shuts a device out

Status: fixed.

**Found by** an independent check of the known issues on the real programs.

**How it showed.** It failed as `RelayRolledBack`, and the store never stopped.

**Cause.** The relay offered a resume that the device had left.

**Fix.** The device says so, and its mark then stops the store. Stopping for every resume that the log lacks would also stop it for devices that can simply follow.

**Test.** `a_relay_on_a_snapshot_taken_between_two_recoveries_stops_and_can_be_restarted`.

**Cost.** A variant of `Choice`.
