# Writes that built on a restated write lost needlessly, or landed on another's row

Status: fixed.

**How it showed.** In the restore trial, one device's insert reached the lost log, and its receipt did not come. It came back as restated rows, so it ended with no verdict. A queued spanning write that deleted its row then
lost as `DependsOnLostWrite`, and so did nine more that each built on the one before. The reverse was worse: if the insert had lost to another's, a queued delete of its row deleted the winner's.

**Cause.** Restated rows say nothing of verdicts. A spanning write took the missing verdict for a loss, and readers took it for a success.

**Fix.** The device compares the rows that the write inserted with the restated ones. If those that are there have the same values, the writes that build on it go as usual. If one has other values, they are withdrawn, and become conflicts.

**Tests.** The two in `attacks/restart_gaps.rs` whose names have `the_insert_that_it_builds_on`.

**Cost.** A write also loses, as a conflict that can be restored, if the row that it builds on was really its author's and has been changed since. If no inserted row is there any more, or a migration has rewritten a table since, it is as before.

**Attacked.** It held where the insert had lost and was followed by an update and a delete, by a circle's row that references it, or by an update of its two rows, and where it had lost on another unique column. Nothing landed on the winner's row.
