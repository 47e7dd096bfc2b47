# clients-11: a dormant connection committed on a stale read

Status: fixed. Found by independent testing of the SDKs.

**How it showed.** Of 60 confirmed additions, other devices showed 30.

**Cause.** A new connection counts commits from the same number as the one that it replaces.

**Fix.** `seen_version` includes a count of connections.

**Test.** `a_stale_read_is_noticed_although_the_connection_was_replaced_while_its_write_waited`, in `crates/circlestore/tests/catch_up/waiting.rs`.

**Cost.** None measured.
