# ops-1: a device that returned after a restore and a trim accused the relay, and never synced again

Status: partly fixed.

**How it showed.** It was found by random histories on the command line, and takes no fault but the restore. A device had read the lost part of the log. It then stayed away until the restored log had grown past its position, and had been trimmed there.
Every sync failed as `RelayTampered`, and the writes that only it had did not come back.

**Cause.** A relay checks a device's mark against the record at that position, and lets it pass if that has been trimmed. The restart was before the device's cursor, so it was never sent that. It took the restored log for the rest of its own.

**Fix.** A relay that cannot check the mark names the latest restart up to that position, in `EarlierRestart`. A device that has not read that restart has followed another log, and goes on as if it had been told `Restarted`.

**What remains.** A relay whose folder was only copied back can take so many entries that the restart comes after the device's position. The device then cannot be told from one that was merely behind the backup, and can still stop with `RelayTampered`.
Naming the latest restart wherever it lies was tried. That mended this case, but made every device that was behind the backup leave its history, and stopped one with `RelayRolledBack` because it did not yet know the restarting admin as one.

**Tests.** Those in `crates/circlestore/tests/attacks/restart_after_trimming.rs`. The first two fail without the fix, and one is expected to fail. The last failed with the wider rule.

**Cost.** Wire version 6 has one more message. A device of version 5 is not sent it.
