# PostgreSQL committed nothing after a standby had fetched only a lost timeline's history

Status: fixed.

**How it showed.** The primary was paused, and its successor was lost just after the third node had fetched the new history file. The old primary woke, and began a timeline of the same number from further on.
The third node asked it twice a second for WAL that it never had. Two of the three nodes ran, and no write was saved in three minutes.

**Cause.** PostgreSQL never fetches a history file twice. Patroni saw nothing to rewind, and the gate takes a standby for stuck only while another follows the primary.

**Fix.** A standby that has not entered a timeline compares its file with the history of the primary that it follows. If the primary does not descend from that timeline, it deletes the file and restarts PostgreSQL
(`deploy/postgres/lost_timeline.go`). It has acknowledged no write on such a timeline.

**Tests.** `TestAStandbyThatHasOnlyTheHistoryOfALostTimelineFollowsTheNextPrimary` failed before. `TestATimelineDescendsOnlyFromOneThatForkedWhereItsHistorySays` covers the comparison.

**Cost.** Each node asks its own server one more question a second.

**Attacked.** The rounds of [cluster-1](cluster-1-hung-patroni.md) killed and paused nodes as history files appeared, and always recovered. A standby with only such a file was also made the last survivor, and led. One case was found by reading: a standby that had the files of two lost timelines kept the later one, and did not follow. That has since been staged and fixed: see [servers-12](servers-12-two-lost-timelines.md).
