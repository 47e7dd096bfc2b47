# returned-1: a plain restart drops a circle of a new store

Status: open.

**Found by.** Independent testing of recoveries.

**Fix.** None has been tried.
