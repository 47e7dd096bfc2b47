# manual-8: a rolled-back disk lifts a suspension

Status: fixed.

**Found by** independent testing of the operator's manual.

**How it showed.** The log healed from the mirror, and the suspended store took writes.

**Cause.** The mirror's restrictions were adopted only after batches of another folder.

**Fix.** A folder that catches up makes each change of restrictions that it reads, unless its operator has changed that setting since.

**Test.** `a_relay_whose_disk_is_rolled_back_keeps_its_suspensions_and_quotas`.

**Cost.** None.
