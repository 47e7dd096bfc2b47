# files-13: a refused upload was sent without end

Status: fixed.

**Found by** independent testing of files.

**How it showed.** A video that was over budget cost 47 to 49 MB a minute, and `status` did not show the budget.

**Cause.** Sixteen chunks went again every five seconds.

**Fix.** Pauses double up to ten minutes, and an upload starts again with one chunk. `status` counts files in `over_budget`. [The design](../files-that-last.md) has the rule.

**Test.** `an_upload_that_is_refused_all_day_costs_under_two_hundred_chunks`.

**Cost.** A follower can take ten minutes to notice that a quota has been raised. A `sync` tries at once.
