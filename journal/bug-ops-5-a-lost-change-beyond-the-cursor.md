# ops-5: a device whose last greeting had been cut short accused a restored relay, and never synced again

Status: partly fixed.

**How it showed.** It was found by random histories on the command line. A device that was behind the backup had read a roster change of the lost part, and its disk filled before the relay's welcome. After the restart every sync failed as `RelayTampered`.

**Cause.** The roster cursor moves only at the welcome, and a relay checks only the cursor. So the device passed for one that had read no further than the backup, although its rosters had.

**Fix.** A relay sends a restart before any later change. So a device that is sent an unread restart, and already has a change at that position or beyond, has followed another log (`passed_restart`). It goes on as if it had been told `Restarted`.

**What remains.** The restored log can take other entries first, so that its restart lies beyond the lost change. The device then still stops with `RelayTampered`. This is the case that remains of [ops-1](bug-ops-1-a-device-returns-after-a-restore-and-a-trim.md), by another way.

**Tests.** The last two in `crates/circlestore/tests/attacks/restart_late_rewinds.rs`. One fails without the fix, and the other is expected to fail.

**Cost.** None.
