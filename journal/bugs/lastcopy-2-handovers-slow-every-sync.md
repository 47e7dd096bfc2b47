# lastcopy-2: a flood of handed-over writes slows every later sync

Status: fixed.

**How it showed.** An attack on the [handover](keys-7-a-removed-members-lost-writes.md). A member handed over 30,000 small writes that she had just signed, 5 MB in all.
Another member's idle sync took about 0.7 ms longer for each 5,000, although the list had been dismissed.

**Cause.** One record listed every write that had ever been handed over. Each step of a sync decoded it, and each further write was compared with all of it.

**Fix.** That record has only a count for each circle, and each write has records of its own.

**Test.** `a_flood_of_writes_leaves_no_record_that_grows_with_it`, in `attacks/restart_handovers.rs`. It failed without the fix.

**Cost.** A circle's writes wait together, so in a restart that stays open beyond the retention the later ones are listed with the first. A small record for each write stays until the device loses the circle.

**Attacked.** By someone who had not written the fix, and only by reading. The record that each step decodes grows with the user's circles alone. A write's number and its author's id give different names, and losing the circle deletes both.
