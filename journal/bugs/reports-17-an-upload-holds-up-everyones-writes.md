# reports-17: one upload delayed everyone's writes by seconds on a modest link to the mirror

Status: fixed. Found by independent testing that started from other products' bug reports.

**How it showed.** At 10 Mbit/s most small writes took 2 to 6 s.

**Cause.** Batches take effect in order, and 16 chunks were ahead of each write.

**Fix.** A window admits chunks. It widens while their puts take at most 150 ms more than the quickest, and narrows otherwise.

**Test.** `few_chunks_queue_on_a_slow_link_and_many_travel_on_a_fast_one`.

**Cost.** The first upload after a start begins with one chunk at a time. Full copies still share the link.
