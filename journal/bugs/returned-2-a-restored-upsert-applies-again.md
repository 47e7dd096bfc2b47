# returned-2: a restored upsert applies again

Status: open.

**Found by.** Independent testing of recoveries.

**Fix.** None has been tried.
