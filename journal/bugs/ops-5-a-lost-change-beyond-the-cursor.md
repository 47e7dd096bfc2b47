# ops-5: a device whose last greeting had been cut short accused a restored relay, and never synced again

Status: fixed.

**How it showed.** It was found by random histories on the command line. A device that was behind the backup had read a roster change of the lost part, and its disk filled before the relay's welcome. After the restart every sync failed as `RelayTampered`.

**Cause.** The roster cursor moves only at the welcome, and a relay checks only the cursor. So the device passed for one that had read no further than the backup, although its rosters had.

**Fix.** A relay sends a restart before any later change. So a device that is sent an unread restart, and already has a change at that position or beyond, has followed another log (`passed_restart`). It goes on as if it had been told `Restarted`.

The restored log can take other entries first, so that its restart lies beyond the lost change, and the device can sync with it before the restart. So a device notes the changes that it has beyond its cursor, until a relay sends them again.
While it has any such, it treats an unread restart as in [ops-1](ops-1-a-device-returns-after-a-restore-and-a-trim.md): it rewinds if it may, and otherwise goes on.

**Tests.** The last three in `crates/circlestore/tests/attacks/restart_late_rewinds.rs` fail without the fix.

**Attacked.** The last of those tests broke a first form of this, which remembered the changes only for one greeting. A relay can only bring about the check of an admin's signature that `Restarted` does.
A second reading, with nothing staged, found no removal that it could drop: it only adds reasons to rewind.

**Cost.** Two more waits for the disk after a connection that was cut at that point. If a snapshot has taken such a change's place, the device rewinds once at the next restart without need.
