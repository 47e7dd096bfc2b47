# core-1 to core-3: a replaced row was filed as deleted, but its key did not pass

Status: fixed.

**Found by.** Independent testing of the fix to [verdicts-1](verdicts-1-an-undo-gives-a-child-to-a-replaced-parent.md).

**How it showed.**

- core-1: after two renumberings and an edit by `REPLACE`, an older undo gave Omar the insulin that was Rosa's.
- core-2: the undo of a `REPLACE` still did so if the key had had an earlier row.
- core-3: a restored `UPDATE` listed its row as deleted, and no delete of that row's children could then be undone.

**Cause.** That fix left the undo to compare values, while the holders said that nothing had happened. A restore could not tell a replacement from an update, and so listed both.

**Fix.** It is taken out. A replaced row [leaves its key](../passed-keys.md#a-delete-and-an-insert-in-one-write) as any deleted row does, and its write's conflicts keep a delete and an insert.
core-1 had a second route, by a plain delete and any later migration. An undo now compares no deleted row that came to the key after an earlier one had left it.

**Test.** In `fold/passed_keys.rs`: `an_undo_gives_no_child_to_a_later_row_of_its_parents_key_whatever_has_happened_to_that_row` and `an_update_that_was_restored_is_no_replacement`.

**Cost.** As in [passed-4](passed-4-a-late-write-meets-a-delete-and-insert.md).
