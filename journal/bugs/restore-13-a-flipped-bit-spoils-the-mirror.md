# restore-13: one flipped bit on a relay's disk was copied over its sound mirror

Status: fixed. Found by independent testing of backups and restores.

**How it showed.** A store's trim points were damaged. The next full copy took them along, and a relay that healed from it still stopped the store.

**Cause.** Only records, wraps and chunks were checked.

**Fix.** Each image is opened, and each store read as a restore would: trim points, the chain of records up to the head, the anchor and the receipts. Rows are also compared with the keys and indexes that they are filed under. Replaying from the anchor was rejected, since an image's chunk store is a moment later than its log, and so its anchor may be ahead.

**Test.** `no_damage_that_would_stop_a_store_is_copied_over_its_mirror`.

**Cost.** Each full copy is read twice more. Receipts have no hash, so a flipped bit in one is found only if it breaks its form, number or position.
