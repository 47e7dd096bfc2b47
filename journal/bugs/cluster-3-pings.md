# A stranger's pings took all of a relay's memory

Status: fixed.

**How it showed.** One connection that sent pings and read nothing took a relay to gigabytes.

**Cause.** The WebSocket library queues a pong for each ping, without bound.

**Fix.** A connection is closed once 64 pongs wait to be written. That bounds the memory itself, where a limit on the rate would only slow its growth.

**Tests.** `a_peer_that_sends_pings_and_reads_nothing_is_dropped` failed before. `a_peer_that_reads_its_pongs_may_go_on_pinging` shows that others are not harmed.

**Cost.** None.

**Attacked.** The bound on pongs was read against the WebSocket library, for pings inside a message and while closing, and holds. Other ways for a stranger to hold memory did not: see [servers-4](servers-4-refused-large-messages.md).
