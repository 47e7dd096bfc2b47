# files-2: a rejected move shared its photos

Status: fixed.

**Found by** independent testing of files.

**How it showed.** A removed member's move into the store was rejected, and everyone in the store could fetch its photos anyway.

**Cause.** A claim was owed from the commit on, whatever became of the write.

**Fix.** A commit only notes a mention. The relay claims when it saves the write, and the device repeats that once the write has applied. [The design](../files-that-last.md) has the rule.

**Test.** `a_move_that_is_rejected_or_lost_shares_no_file`.

**Cost.** A new message, and a new table. A write that shares an existing file waits until its device has caught up.
