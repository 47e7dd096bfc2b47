# archive-2: a stock etcd stays full after a burst

Status: fixed.

**Found by** writing a test for the recovery from etcd's quota.

**How it showed.** A burst of 20 MB took etcd 3.4.23 past a quota of 16 MiB, which was also the relay's limit. The manual asks for a limit of half the quota. With all archived and four keys left, it still reported 18 MB in use, and no write was saved in four minutes. Filled by one write at a time, it recovers.

**Cause.** A relay shrinks etcd only once that reports few bytes in use. The figure stayed the same, probably because only further commits renew it.

**Fix.** While etcd's alarm is raised, its figures decide nothing. A relay shrinks every member and lifts the alarm whenever the archive answers.
Waiting for an empty tail was weighed, but one store that cannot be archived would then stop all the others.

**Test.** `deploy/stock-servers/test_etcd_recovers_from_its_quota.py`, which fails without the fix.

**Cost.** An etcd that is really full is defragmented in vain, which holds up its readers. Each relay spends at most a tenth of the time on that.
