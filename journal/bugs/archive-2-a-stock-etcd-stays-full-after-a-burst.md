# archive-2: a stock etcd stays full after a burst

Status: open.

**Found by** writing a test for the recovery from etcd's quota.

**How it showed.** A burst of 20 MB took etcd 3.4.23 past a quota of 16 MiB, which was also the relay's limit. The manual asks for a limit of half the quota. With all archived and four keys left, it still reported 18 MB in use, and no write was saved in four minutes. Filled by one write at a time, it recovers.

**Cause.** A relay shrinks etcd only once that reports few bytes in use. The figure stayed the same, probably because only further commits renew it.

**Fix.** None was tried. The relay should also shrink the files when the tail is empty.

**Test.** `open-bugs/archive/archive-2-…`, an expected failure. It needs `etcd` on the path.

**Cost.** Writes stay pending.
