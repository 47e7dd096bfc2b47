# K18: a rowid that an app reads and binds names another row elsewhere

Status: open.

**Found by.** A review of what the journal and the docs admit.

**How it showed.** Another device found another row by the stored number.

**Cause.** Once read, it is an ordinary integer.

**Considered.** [Rowids](../rowids.md#a-number-that-the-app-binds) has the three designs, one of which was built. The library no longer hands such a number out unasked: see [bindings-15](bindings-15-lastinsertrowid-is-not-the-key.md).

**Test.** An expected failure in `attacks/unfixed_rows.rs`.
