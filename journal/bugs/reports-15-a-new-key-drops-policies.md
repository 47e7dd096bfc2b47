# reports-15: a rebuild with a new key dropped the copy's indexes and policies

Status: fixed.

**Found by** independent testing of the connectors.

**How it showed.** An analyst whom a policy held to one branch then read every branch.

**Cause.** The table got a new id, so the copy dropped it and created another.

**Fix.** A new table or column that takes a dropped one's name is altered in place. A table with row security is never dropped: the feed stops by name.

**Test.** `a_new_key_keeps_indexes_and_policies`, in `tests/cluster/feeds/shared_database.rs`.

**Cost.** An operator drops a guarded table by hand.
