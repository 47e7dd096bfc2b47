# bindings-11: a suspended device's copy kept every row

Status: fixed.

**Found by** independent testing of the connectors.

**How it showed.** Each run ended as `Suspended`, and a lost circle's notes stayed in PostgreSQL.

**Cause.** The feed failed before it could say that anything was hidden.

**Fix.** A suspended device gives `hidden` for every audience, and fails only after those. The audiences stay stale, so they are replaced if the suspension ends.

**Test.** `a_suspension_empties_the_copy`, in `tests/cluster/feeds/shared_database.rs`.

**Cost.** Unacknowledged writes become a replacement.
