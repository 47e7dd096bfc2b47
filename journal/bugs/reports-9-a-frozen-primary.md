# reports-9: the feed hung on a frozen primary

Status: fixed.

**Found by** independent testing of the connectors.

**How it showed.** No row reached the promoted standby, and neither a signal nor `--timeout` ended the feed.

**Cause.** No statement and no handshake had a deadline, and the frozen host's kernel answered keepalives.

**Fix.** Every 10 s of a statement, a second connection asks the primary whether that session is at work. A handshake with no answer is joined each second by another, with the hosts in a random order. A fixed deadline would have stopped long rewrites.

**Test.** `the_copy_leaves_a_frozen_primary`, in `tests/cluster/feeds/shared_database.rs`.

**Cost.** A short second connection during long statements. The order of a URL's hosts no longer matters.
