# ops-1: a device that returned after a restore and a trim accused the relay, and never synced again

Status: fixed.

**How it showed.** It was found by random histories on the command line, and takes no fault but the restore. A device had read the lost part of the log. It then stayed away until the restored log had grown past its position, and had been trimmed there.
Every sync failed as `RelayTampered`, and the writes that only it had did not come back.

**Cause.** A relay checks a device's mark against the record at that position, and lets it pass if that has been trimmed. The restart was before the device's cursor, so it was never sent that. It took the restored log for the rest of its own.

**Fix.** A relay that cannot check the mark names its latest restart, in `EarlierRestart`. A device that has not read that restart goes on as if it had been told `Restarted`.

A relay whose folder was only copied back can take so many entries that the restart comes after the device's position. The device then cannot be told from one that was merely behind the backup, so both rewind.
The first try at that stopped one with `RelayRolledBack`, because it did not yet know the restarting admin as one. A device that may not follow a restart beyond its cursor now goes on as one that was behind.

**Tests.** Those in `crates/circlestore/tests/attacks/restart_after_trimming.rs`. The first two and the fourth fail without the fix. The last failed with the first try.

**Attacked.** The first two tests in `restart_lies.rs` have a relay with a rolled-back log name a made-up restart, one that the device has read, and one by an admin whom it has seen revoked. The device keeps its rows each time.
The message leads only to the check that `Restarted` leads to, and a relay could always have left it out.
Someone else staged needless rewinds of an admin, a manager and a member, in `restart_needless_rewinds.rs`. No write was lost, doubled or revived, and a pending one applied.
But the device [removed members](rewind-5-a-device-that-was-behind-removes-a-member.md) and [listed rows](rewind-2-a-forgotten-author-voids-rows.md) wrongly. The wider rule stays, since without it writes are lost and a device never syncs again.

**Cost.** Wire version 6 has one more message. A device of version 5 is not sent it. A device that is away across a restart and a trim rewinds although it may have lost nothing.
It is then under the [limits](../../docs/operating/restoring.md#limits) of any device that rewinds.
Until someone restarts the store, a trimmed mark still passes unchecked.
