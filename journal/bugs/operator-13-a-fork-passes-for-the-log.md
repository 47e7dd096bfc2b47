# operator-13: after an upgrade during a restart, a fork passes for the log

Status: fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** A device failed as `RelayTampered`, and its nine saved writes reached nobody.

**Cause.** Version 6 used the lost positions again, and a mark beyond the log's end has no terms to show that.

**Fix.** A device whose roster lacks the log's restart shares nothing with it. The relay and the device each check that.

**Test.** Only the script that found it, which needs the program of version 6. No stored fixture has such a device. A fixture with a device that had missed the restart was tried, and passed without the fix too.

**Cost.** None.
