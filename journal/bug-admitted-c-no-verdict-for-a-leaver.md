# A saved write has no verdict if its author is removed while the circle loads

Status: open.

**How it shows.** A device sends a write while its circle is reloading. Its user is removed before the load has ended. The write stays `saved` with `NoVerdict`, although each write is promised a verdict. It is in the log, its readers have decided it, and nothing is lost.

**Cause.** Only a fold of the circle gives the verdict. A device fetches no history for a circle from which it has been removed (`fetch_joined_circles` in `sync/load/tails.rs`), and erases the circle's keys when it reaches the removal.

**Why it is open.** No fix has been built. One would keep the keys past the removal, load the circle out of view as far as the write, and purge it then. A slow link or a dishonest relay could then put the purge off.
Two neighbouring cases have no fix: the device never got a key that the fold needs, or it was revoked and the writes have been trimmed. It then lacks what decides the write, and must not be given it.

**Test.** `a_saved_write_gets_its_verdict_although_its_author_is_removed_while_the_circle_loads`, in `crates/circlestore/tests/attacks/last_copies.rs`, is expected to fail.
