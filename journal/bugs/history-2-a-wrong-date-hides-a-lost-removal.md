# history-2: one sync with a wrong date made a manager forget her removal

Status: fixed.

**Who found it.** Independent testing of the core under wrong clocks.

**How it showed.** After a restore of the relay the removal did not come back, and the removed member read on.

**Cause.** The device forgot the roster changes that it had read by its time of day.

**Fix, test and cost.** Those of [history-1](history-1-a-wrong-date-erases-saved-writes.md).
