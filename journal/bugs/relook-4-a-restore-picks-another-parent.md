# relook-4: a restore or a late write reaches the row that has taken a key

Status: partly fixed.

**Found by.** Independent testing of the fixes to keys.

**How it showed.** A different row was inserted under a deleted parent's key, and `conflicts restore` gave it the old row's children. Another device's late edit landed on it too.

**Cause.** Nothing but a key named a row. Comparing values was tried first, and cannot tell a parent that is back and edited from another row.

**Fix.** [Holders](../passed-keys.md#holders). Two cases remain. A write that has waited for over the retention misses a key that was reused only after its old row was forgotten. And no passing is followed through a migration that converts the key or changes which column is referenced.

**Test.** `attacks/reused_keys.rs`, and `fold/passed_keys.rs`, which has the first remaining case as an expected failure.

**Cost.** One more record for each key that a row leaves, about 50 bytes for good for each key that is reused, and a lookup for each changed row and reference. None of it was timed.
