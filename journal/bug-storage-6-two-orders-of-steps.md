# storage-6: a lost SIGTERM, and a deadlock when dropping a transaction

Status: partly fixed.

**How it showed.** Both were found by reading. A SIGTERM that came while `catch_stop` was setting up was caught and never heard of. Dropping an
`OpenTransaction` that held the last handle waited for the thread that watches other processes, which could be waiting for the transaction's lock.

**Cause.** In each, two steps were in the wrong order.

**Fix.** The listener for signals is set up first. The transaction frees its lock before it drops its handle.

**Test.** There is none. Neither race was reproduced.

**Cost.** None.

**What is left.** A test for each.
