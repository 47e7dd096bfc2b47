# relook-4: a restore gives set-aside rows to another row under their parent's key

Status: open.

**Found by.** Independent testing of the fixes to keys.

**How it showed.** A different row had been inserted under a deleted parent's key. An undo left the circle's rows out, and `conflicts restore` gave them to that row.

**Cause.** Only undos ask `PassedKeys`.

**Attempt.** Restores asked it too. `a_restore_outlives_a_lost_update_of_a_parent_that_it_passes_over` then failed: values cannot tell a parent that is back and has been edited from another row.
The restore is also the only way to return rows to such a parent. A fix needs the fold to record, when a row is inserted under a deleted one's key, whether the two are equal.
