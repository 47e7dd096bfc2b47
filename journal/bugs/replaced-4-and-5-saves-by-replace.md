# replaced-4 and replaced-5: saves by `REPLACE` lose needlessly, and cannot be retried

Status: open.

**Found by.** Independent testing of the fix of passed-4. Both are regressions of that fix.

**How it showed.** A row that an earlier `REPLACE` of the write had cascaded to or pushed out became a new row, so a concurrent edit lost and could not be restored.
A rejected save of a parent with an unchanged child failed as `CannotRetry`. The content stays in the conflicts or the outbox.

**Cause.** The recorder takes a row for edited only if the same statement has freed it. And a retry does not consult the write's `children_seen`.

**Fix.** None was tried. Undoing the fix of passed-4 would give late writes to another row again, which is worse.

**Test.** Their scripts in `open-bugs/replaced/`.

**Cost.** None.
