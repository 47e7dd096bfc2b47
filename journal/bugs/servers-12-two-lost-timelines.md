# PostgreSQL stopped for good after a standby had fetched the histories of two lost timelines

Status: fixed.

**How it showed.** It was found by reading [copies-4](copies-4-history-of-a-lost-timeline.md). A successor that is promoted twice and then lost can leave a standby with the history files of timelines 2 and 3, and none of their WAL. That was staged by writing the two files.
The old primary then woke, and began another timeline 2, with that standby as its witness.

- If the two timelines 2 forked far apart, the standby did not follow, and no write was saved in three minutes.
- Otherwise it followed, and acknowledged writes. After one more kill it either could not start, or was promoted with a history that the old primary could not follow. In two runs of three, two disks ended up set aside as damaged, and the cluster waited for an operator.

So two timelines can have one number. No run that could be read back had lost a write, but a disk that was set aside held acknowledged ones.

**Cause.** PostgreSQL aims for the highest timeline that it has a file of. A standby deleted lost files only once it followed a primary, which could be after it had taken that primary's WAL. And it kept any that was later than the primary's.

**Fix.** A standby does not witness a promotion while it has the file of a later timeline than the candidate's. It deletes the file of each timeline that it has not entered, and that the node which it follows does not descend from, whether that node is a primary or waits to be promoted.
That leaves it as if it had never fetched the file, which [servers-1](servers-1-a-promotion-nobody-heard-of.md) made safe.

**Tests.** `TestAStandbyThatHasTheHistoriesOfTwoLostTimelinesFollowsTheNextPrimaryAndCanRestart`, and two cases in `TestAPromotionNeedsARunningFollowerThatIsNotAhead`. The first was also run with the forks at one place and far apart, and with only the primary killed.

A standby with both files was also made the one to be promoted. If it had reached the first fork, the cluster went on and lost nothing. With files that named a fork beyond its log, its witness never followed it, and no write was saved.
That is [gates-2](gates-2-a-fork-beyond-both-standbys.md). An operator's `alone` needs no witness, and was not staged with such files.

**Cost.** Such a promotion waits for its witness to restart PostgreSQL. A node's report has one more field, which an earlier version neither sends nor reads.

**Attacked.** The primary was killed, and the history file of a lost timeline was given to one standby or to both. The new rule held up no promotion for more than a few seconds. But when both had a file that forked beyond their logs,
nothing was committed after the promotion: see [gates-2](gates-2-a-fork-beyond-both-standbys.md). The first test above passed five runs of five on a busy machine.
