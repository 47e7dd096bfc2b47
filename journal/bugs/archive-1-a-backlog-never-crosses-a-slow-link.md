# archive-1: a backlog is never archived over a slow link

Status: open.

**Found by** following a lead from a reading of the code.

**How it showed.** Over 500 kB/s, a backlog of 5 MB was not archived in a minute. Over a fast link it was.

**Cause.** By reading: a page has 4 MiB, and PostgreSQL ends a transaction whose next statement takes over 5 s to arrive. Each try sends the same page.

**Fix.** None was tried. Halving the page after a failure should do.

**Test.** `open-bugs/archive/archive-1-…`, an expected failure.

**Cost.** The tail grows in etcd until writes wait.
