# K5: a relay on a snapshot of its disk serves the old log

Status: open. No fix is possible. It is also K4, L3 and L5.

**Found by** reading the journal and the limits in the docs.

**How it showed.** It takes writes, and a removed member reads them, until a device that had read further connects.

**Cause.** Take two histories. In one the relay crashes and starts again. In the other it logs a removal, and then its disk goes back to the same bytes, with its mirror if it has one. The relay and every connected device hold the same in both, so they act alike. To refuse in the second is to refuse after every crash.

**Fix.** None. The check needs a copy that does not go back, and a relay for real users [needs a mirror](../a-mirror-by-default.md) unless told otherwise.

A plain copy of a folder of version 6 could be told by its files being younger than its last record. But so is every such folder that was moved or unpacked for the upgrade, which started unattended at 81ace2fc. That was not built.

**Test.** `a_relay_on_a_snapshot_of_its_disk_serves_no_member_whose_removal_it_has_lost`, an expected failure in `attacks/resuming/gaps.rs`. `open-bugs/known/known-5-…` shows the copy of a version 6 folder.

**Cost.** None.
