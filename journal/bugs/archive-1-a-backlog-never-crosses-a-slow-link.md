# archive-1: a backlog is never archived over a slow link

Status: fixed.

**Found by** following a lead from a reading of the code.

**How it showed.** Over 500 kB/s, a backlog of 5 MB was not archived in a minute. Over a fast link it was.

**Cause.** By reading: a page has 4 MiB, and PostgreSQL ends a transaction whose next statement takes over 5 s to arrive. Each try sends the same page.

**Fix.** Each statement that carries records, wraps, receipts, chunks or a snapshot's pieces raises the limit by the time that it needs at 100 kB/s. The limit is then put back.
Halving the page after a failure was weighed. It would not help one large record or chunk. A whole transaction must still end within 60 s.

**Test.** `deploy/stock-servers/test_a_backlog_crosses_a_slow_link.py`, which fails without the fix.

**Cost.** Two more round trips for a statement of 200 kB or more. A relay that freezes in the middle of one keeps the store's row locked for longer: 47 s for a full page.
