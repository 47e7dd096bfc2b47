# procedures-6: a backlog in many stores never crosses a slow link

Status: fixed.

**Found by** independent testing of the fix to [archive-1](archive-1-a-backlog-never-crosses-a-slow-link.md).

**How it showed.** While PostgreSQL was down, 24 stores saved 1.9 MB each. A link of 500 kB/s needs 92 s for that, and after 220 s nothing was archived.

**Cause.** A round's 4 MiB are divided among up to 60 stores, but each gives at least one whole batch. So one transaction had 46 MB, ran out of its 60 s, and was repeated as it was.

**Fix.** A round sends 4 MiB at most, or one store's page. The stores that do not fit count as far behind, and get rounds of their own.
Four rounds run at once and could still starve each other, so one that is repeated after PostgreSQL did not answer runs alone.
A limit that grows with the size was weighed. It would let a frozen relay keep 60 stores' rows locked for many minutes.

**Test.** `deploy/stock-servers/test_a_backlog_in_many_stores_crosses_a_slow_link.py`. Its connections share one rate.

**Cost.** A page that does not fit is read from etcd twice. After an outage, each group's first round runs alone.
