# relook-4: a restore or a late write reaches the row that has taken a key

Status: fixed.

**Found by.** Independent testing of the fixes to keys.

**How it showed.** A different row was inserted under a deleted parent's key, and `conflicts restore` gave it the old row's children. Another device's late edit landed on it too.

**Cause.** Nothing but a key named a row. Comparing values was tried first, and cannot tell a parent that is back and edited from another row.

**Fix.** [Holders](../passed-keys.md#holders). They first left two cases, which [were closed later](../passed-keys.md#after-the-retention-and-across-conversions): a key that was reused only after its old row was forgotten, and a referenced value that a migration converts.
Seeds 703 and 787 then showed that the writer looked up too little: nothing if only the parent's table got another key, and no name that the parent had between two migrations. She now looks up each.

**Test.** `attacks/reused_keys.rs`, and the tests in `fold/passed_keys.rs` whose names begin with `a_late_`.

**Cost.** One more record for each key that a row leaves, and a lookup for each changed row and reference. A holder of about 50 bytes stays for each deleted key that is no UUID, until its table is dropped.
A late write whose reference is converted loses as `SchemaChanged` if its parent was deleted, even if that has been undone. None of it was timed.
