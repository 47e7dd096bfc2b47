# An etcd member that took over 30 s to hash its keys never answered

Status: fixed.

**How it showed.** It was found by reading [servers-2](servers-2-etcd-compares-for-ever.md), and then staged with a history of 1.5 s and a member whose hash took 2.25 s. While the other two took writes, it never answered a client.

**Cause.** A member hashes its keys as they were at one revision. The leader compacted that revision after 30 s, so the member started again, for ever. The comparison that runs every 20 s could not finish either, and had no longer time to finish in.
So in a large etcd a flipped bit would not have been found while its member ran.

**Fix.** The leader asks each member which revision it is comparing, and compacts no further. Both comparisons get twice as long each time that one runs out of time.

**Test.** `TestAMemberThatHashesForLongerThanTheHistoryLastsAnswersWhileTheOthersTakeWrites` fails without the fix. It has not been staged with a large etcd.

**Cost.** The leader asks each member one question every 2 s. Deleted values stay for as long as a comparison takes, if that is over 30 s. An etcd that has reached its quota still compacts at once. A leader of an earlier version does not ask.

**Attacked.** A member whose hash never returned held back all compaction. That was staged and fixed: see [gates-1](gates-1-a-hash-that-hangs.md). The test above passed 18 runs of 18 on a busy machine.
By reading, a hash that is slow but does stop when its time is up holds compaction back for twice as long at each try, and only the quota bounds that.
