# returned-6: a resent delete vanishes

Status: open.

**Found by.** Independent testing of recoveries.

**Fix.** None has been tried.
