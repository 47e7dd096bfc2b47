# A write that was shown as `rejected` applied later

Status: partly fixed.

**How it showed.** A write was rejected because its circle was closed. The circle was reopened, a backup that held the write was restored, and the write applied.

**Cause.** A rejection leaves no trace in the log, and each copy judged by the rights of the moment.

**Fix.** Every copy now reaches the same answer from the rosters. A write is rejected if its circle was closed, or its author made read-only, at any time since it was made, as it already was after a removal. The same goes for
a migration whose author was stood down, and for the creation of a circle (`cause_to_reject` in `sync/send/plan.rs`). Each item records how far its device had read the rosters, so a write that follows a reopening is not touched.

Logging an empty write for each rejection was weighed and not built. Under the item's id it would put a rejected item in the log, and a device that loads past it could take it for applied. Under another id it makes a rejection wait for a relay, a key and a budget.

**Tests.** The four `a_backup_does_not_send_a_write…` and `…a_migration…` in `crates/circlestore/tests/attacks/outbox.rs`. Each fails without the fix.

**Cost.** A write that is made offline is now rejected, with its content, if its circle is closed and reopened before it is sent. So is one whose author ceases to be a manager, since that goes by way of read-only. An item takes a few more bytes in the folder.

**What is left.**

- A backup may still send any other change of members that was rejected. `a_backup_does_not_send_a_change_of_members_that_was_rejected` shows that, and is expected to fail.
- A snapshot of a circle's roster forgets a time as a read-only member that ended before its horizon. A backup that is restored after that sends the write, unless a later write has passed it. Keeping that time would change the snapshots that followers of version 5 compute.
  `a_backup_does_not_send_a_rejected_write_once_a_snapshot_has_forgotten_why`, in the simulation's `regressions/returns.rs`, shows that, and is expected to fail.

**Attacked.** The second remainder was staged, and is real. The rule was also weighed against its cost. A device cannot tell that it has no copy, so the rule cannot be narrowed without a trace in the log. It is kept, since the guide has always said that such a write is rejected.
