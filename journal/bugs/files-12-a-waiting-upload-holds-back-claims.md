# files-12: a waiting upload held back other claims

Status: fixed.

**Found by** independent testing of files.

**How it showed.** While a video was over budget, a moved row's photo was not shared before its writer left the circle.

**Cause.** Uploads and claims shared one pause, which writes passed.

**Fix.** Each has its own, and leaving waits for claims. [The design](../files-that-last.md) has the rule.

**Test.** `an_upload_that_is_over_budget_shows_in_the_status_and_holds_up_no_claim`.

**Cost.** None.
