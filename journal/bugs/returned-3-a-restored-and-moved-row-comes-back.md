# returned-3: a restored and moved row comes back

Status: fixed.

**Found by** independent testing of recoveries.

**How it showed.** Cleo restores Ben's lost insert, and Ada moves the row into a circle. Ben returns, and the whole store has the row again. An update of its key and a migration's `DELETE` were taken back in the same way.

**Cause.** Nothing recorded a restore. Ben looked only for records of later deletes, and these leave none.

**Fix.** A restore names the writes that it stands for, and the fold marks its rows (`state/restore_marks.rs`). Whoever holds the same change catches up first, and withdraws it (`sync/recovery/restored_writes.rs`). A write that was restored just as it is leaves no conflict, which would show the row again. See [the design](../restoring-lost-changes.md#each-change-once).

**Test.** `attacks/voided_rows/once.rs`, and `full_and_delta_checkpoints_tell_what_has_been_restored`.

**Cost.** A field in format 8, and about 50 bytes of state for each restored row, for good. A restore goes out only once its device is current. A mark has a short hash of its change, by which a member can confirm a guess of the whole row. A migration that computes new keys hides the marks, but the author's write then loses as `SchemaChanged`.
