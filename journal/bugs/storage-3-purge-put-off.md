# storage-3: a follower did not finish a purge that had been put off

Status: fixed.

**How it showed.** A reader in another process kept the write-ahead log from being emptied. The lost circle's text stayed until some later block
arrived.

**Cause.** The purge was tried again only after a commit of the syncer's.

**Fix.** A poll tries again too: at once for a `sync`, and otherwise at most every five seconds.

**Test.** `a_follower_finishes_a_purge_that_a_reader_has_put_off`, in `crates/circlestore-cli/tests/end_to_end/local.rs`.

**Cost.** None.

**Attacked.** Held for a follower that is online and on screen, and not otherwise (probe-8).
