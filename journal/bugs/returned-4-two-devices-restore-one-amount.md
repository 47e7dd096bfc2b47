# returned-4: two devices restore one amount

Status: open.

**Found by.** Independent testing of recoveries.

**Fix.** None has been tried.
