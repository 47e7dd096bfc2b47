# hosting-11: a store with a damaged record could not be deleted

Status: fixed. Found by independent testing of hosting many stores.

**How it showed.** The relay logged "cannot erase a deleted store" without end, so the store could not be restored in its place.

**Cause.** Both the small steps and the last one decoded every record.

**Fix.** The steps pass over what is damaged, and the last one deletes by ranges of keys.

**Test.** `a_damaged_store_leaves_the_other_its_backup_and_can_be_deleted_and_restored`.

**Cost.** For a damaged store, the last step scans the index of every store, and other stores' writes wait for that.
