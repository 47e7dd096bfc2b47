# returned-5: a repeated migration leaves rows stuck

Status: open.

**Found by.** Independent testing of recoveries.

**Fix.** None has been tried.
