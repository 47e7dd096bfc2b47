# restore-10: a store that is newer than the backup cannot be resumed

Status: fixed, if the founder's device is left and still keeps the first entry. It does for the retention, and for 256 roster changes.

**Found by** independent testing of backups and restores.

**How it showed.** Every device failed as `UnknownStore`, and kept its rows.

**Cause.** A recovery continues a log, and here there was none.

**Fix.** Once its user asks for a restart or for its status, the founder's device returns the first entry with its term (`sync/recovery/founding.rs`). The relay logs it as a returned change, which stops the store in the same append. That log has no secret for stamps, so the recovery goes on as from a backup of version 6. A device's report now counts there once its join has been returned. The relay asks for its token as for any new store, and keeps a deleted store deleted.

Returning the entry unasked would put a stub on any relay that is merely the wrong one. No other admin can do it, since a device keeps no change from before its own join.

**Test.** `attacks/resuming/new_stores.rs`, and `a_store_that_is_newer_than_the_backup_comes_back_only_with_the_operators_token`.

**Cost.** One message, and `restart --token`. Members' changes come back [on their word](returned-1-a-plain-restart-drops-a-circle-of-a-new-store.md).
