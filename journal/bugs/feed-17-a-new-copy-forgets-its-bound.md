# feed-17: a new copy ignored `--bound`

Status: fixed.

**Found by** independent testing of the connectors.

**How it showed.** The bound was 256 MiB after a first run with another.

**Cause.** Starting again dropped the consumer with its settings.

**Fix.** It sets the same bound on the new consumer.

**Test.** `a_restore_under_an_idle_feed_is_noticed`, in `tests/cluster/feeds/shared_database.rs`.

**Cost.** None.
