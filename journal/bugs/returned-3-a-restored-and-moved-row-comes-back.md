# returned-3: a restored and moved row comes back

Status: open.

**Found by.** Independent testing of recoveries.

**Fix.** None has been tried.
