# phone-2: a backup's insert overwrote its original's row, if a migration had since made the table merge inserts

Status: fixed.

**How it showed.** An original and its restored backup each inserted a row with no key, and the library made the same key for both. Before the backup synced, a migration gave the table `merge: upsert`. Both writes were `applied`, and the table had only the second row.

**Cause.** The fix for [admitted-12](admitted-12-same-made-key.md) marked such an insert only if its table merged inserts when the write was made. The fold goes by the table as it is at the write's position.

**Fix.** Every insert whose key the library made is marked (`mark_inserts` in `capture/new_keys.rs`). The fold is unchanged.

**Test.** `nor_is_it_if_the_table_has_come_to_merge_inserts_since`, in `crates/circlestore-rows/tests/fold/new_keys.rs`. It failed before the fix.

**Cost.** Each such insert takes a few more bytes, in any table. A write that was queued before the fix has no mark.

**Attacked.** Ten cases were staged on two copies, each as a plain and as a strict write, with a rebuild that added `merge: upsert`. The rebuild converted a value, widened the key, computed it or renamed it, or made a hidden key visible.
The insert came from a trigger, was an upsert, was updated or replaced in its own transaction, or took a key that was made for another table. Each late insert lost whole and kept its content. Restores and restarts were not staged.
