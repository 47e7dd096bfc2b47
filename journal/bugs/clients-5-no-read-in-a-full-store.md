# clients-5: no file could be read in a full store

Status: fixed.

**Found by** independent testing of the SDKs.

**How it showed.** With one write pending, every read of a saved file failed as `StoreFull`.

**Cause.** A read waits on a sync, which failed at once for what held up the outbox.

**Fix.** A sync reports no obstacle while a read is being served. TypeScript looks for the bytes once more before it passes a sync's failure on.

**Test.** `a_write_that_a_full_store_holds_up_fails_no_read`.

**Cost.** A sync that is going to fail does so only after the reads.
