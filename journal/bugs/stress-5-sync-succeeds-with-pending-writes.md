# stress-5: `sync` succeeds while writes are in no log

Status: fixed.

**Found by** independent testing at size.

**How it showed.** It said `pending: 0`, and the outbox listed 600.

**Cause.** Finished writes that a restore has put in question were not counted.

**Fix.** They count in the status, and keep a sync from succeeding.

**Test.** `a_write_that_waits_for_its_circle_to_resume_counts_as_pending`.

**Cost.** A partial index.
