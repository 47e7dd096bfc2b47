# A PostgreSQL primary that was lost just after its promotion could cost acknowledged writes

Status: fixed.

**How it showed.** It was found by reading, and then staged. The primary is paused, and its successor is killed just after its promotion. The old primary wakes. There were three outcomes:

- The other two went on, and all three were then restarted. 204 of 11,832 acknowledged writes were lost.
- The other two went on, and the successor came back. It counted as serving, and never got their writes.
- The successor had committed with the third node while its Patroni hung. After the old primary woke, nothing was committed again.

**Cause.** The gate took a later timeline to hold every acknowledged write. That is true of a Raft term, since the voters write it down. A witness wrote down nothing, so the other two could go on with the old timeline,
or begin another with the same number. And Patroni keeps an old primary from taking the lead back only once its key `history` names the new timeline.

**Fix.** A standby writes that key before it is promoted. It also notes its position on its disk, and keeps the note until it has committed a write. A node with such a note gives up its log, and is rebuilt, if both
others are past that position on a history that need not be its own (`deploy/gate/promotion.go`). `status` does not succeed while there is a note.

That key is not enough. In one run of six the old primary's Patroni woke, took the free leader key without reading `history`, and erased that. So a primary now gives up the leader key if a second key, which
Patroni does not know, names a later timeline. And no node is rewound to an earlier timeline than it has heard of (`deploy/postgres/deposed.go`).

The two others' positions prove nothing if one of the two comes back with an old or empty disk. So a primary also says in etcd that it has committed, and a node with a note gives up its log if another has said so since.
That leaves the instant between a primary's first commit and its saying so. To lose a write, two primaries in a row would have to be lost in such instants, and a disk come back old as well. [K24](K24-two-primaries-are-lost-in-a-row.md) closes that.

**Tests.** `TestAPrimaryThatNobodyHeardOfDoesNotWinAColdStart`, `TestAPrimaryThatNobodyHeardOfDoesNotComeBackWithAHistoryOfItsOwn` and `TestAnOldPrimaryThatWakesAfterItsSuccessorIsLostUndoesNoneOfItsWrites`. All failed before. `TestAPrimaryThatNobodyHeardOfDoesNotWinAColdStartBesideAnOldDisk` fails without the word in etcd, and
`TestAnOldPrimaryThatTakesTheLeaderKeyBackStepsDownAndUndoesNoWrite` without the stepping down. `TestANodeIsNotRewoundToAnEarlierTimeline` calls the guard directly.

**Cost.** Each failover syncs one small file more, and the primary reads one key of etcd each second. A primary that is lost before its first commit may be copied anew.

**Attacked.** A standby was left with only the history file of a lost successor. Nothing was lost, but nothing more was committed either: see [copies-4](copies-4-history-of-a-lost-timeline.md). With that fixed, the same fault was followed by three kills of the primary and a cold start, with the two forks at three distances from each other. No acknowledged write was lost.
