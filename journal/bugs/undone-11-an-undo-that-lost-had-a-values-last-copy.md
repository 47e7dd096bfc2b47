# undone-11: an undo that lost had a value's last copy

Status: fixed.

**How it showed.** In an attack on [undone-5](undone-5-two-undos-were-compared-by-values-that-one-lacked.md). An undo waited on an offline device. Another member used its row's key, and a migration filled a column from one that it dropped.
The undo lost as `DuplicateKey`, and the value was in no table, conflict or record. That breaks P5.

**Cause.** An undo that loses leaves no conflicts, and its device dropped its rows from the outbox, since it can be made again from the records of the delete. The migration had erased the value from those.

**Fix.** An undo that has lost keeps its content in `circlestore_outbox`, as an edit does (`move_to_finished` in `storage/outbox.rs`). A purge wipes that. A rejected one still keeps none, since a purge spares it.

**Tests.** `an_undo_that_loses_behind_a_migration_keeps_a_value_that_the_records_have_lost`, in `attacks/repeated_undos.rs`, failed without the fix. `a_removed_member_keeps_no_row_of_an_undo_that_has_lost` holds the other side.

**Cost.** The outbox holds those rows, with any dropped values, until the app dismisses the item. Nothing that is sent changes.

**Limits.** Only that device has the value, and it must be entered again by hand. By reading, an undo that is rejected, or that loses only after it had applied, keeps nothing.

**Attacked.** By someone who had not written the fix. It held.
Staged once: an undo of 6 MB lost in three writes, and the outbox kept 12 MB of JSON. A removed member who is offline cannot get a circle's row into an undo in the store by moving and deleting it, since an undecided delete cannot be undone.
Only read: a purge wipes each finished item that names the circle and is not rejected, also if the item ends after the purge. The content only moves from one table to another, so no limit applies to it.
