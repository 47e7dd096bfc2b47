# bindings-14: a forked worker kept a killed app's write lock

Status: fixed. Found by independent testing of the clients and connectors.

**How it showed.** The next process could not write until the orphan was killed.

**Cause.** SQLite's locks belong to open file descriptions, which a child shares.

**Fix.** The child lets go of SQLite's descriptors too. That alone did not help: its mapping of the log's index also keeps the description alive. Such mappings are now `MADV_DONTFORK`, which Apple's systems lack.

**Test.** `test_a_forked_child_does_not_keep_the_locks_of_a_parent_that_is_killed`, whose parent is now killed inside a transaction.

**Cost.** None measured.
