# relook-3: an undone child goes to a row that took its parent's key after a later delete

Status: fixed.

**Found by.** Independent testing of the fixes to keys.

**How it showed.** The child was deleted, then its parent, and another row was inserted under that key.

**Cause.** Only the undone delete's own rows were compared with the present ones.

**Fix.** Those of later deletes are too.

**Test.** `attacks/overtaken_deletes.rs`, `no_child_returns_to_a_row_that_has_taken_a_deleted_parents_key`.

**Cost.** An undo reads the audience's later records.
