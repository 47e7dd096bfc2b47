# probe-10: a damaged text in one circle's row stopped the whole store

Status: partly fixed.

**How it showed.** Another program had made one text in a circle's row invalid UTF-8. A delete of the row's parent, or a migration of its table, then failed every sync as `InvalidText`.

**Cause.** That error was not [put down to the circle](bug-fold-6-circle-fails-in-a-migration.md). Nor could the circle be taken out of view, since its rows are first copied, which read the same text.

**Fix.** A stored value that cannot be read counts as a failure of its circle, which is then loaded again. The copy has replacement characters for invalid text.

A row whose audience is damaged does not say which circle to load again. When the fold meets one, the device deletes all such rows. It then loads again each circle whose rows no longer match their digest (`reload_those_with_unreadable_rows`).

**Test.** `a_damaged_text_in_a_circles_row_stops_neither_a_delete_in_the_store_nor_a_migration`, in `crates/circlestore/tests/attacks/failed_circles.rs`, failed without the fix. So did `a_circles_row_whose_audience_cannot_be_read_does_not_stop_the_store` there, which now has five cases and a second circle that stays in view.

**Cost.** Finding those circles reads every row once. What the deleted rows held comes back only from the relay.

**What is left.** A queued write cannot be taken off a row whose key or audience is damaged, so the device stops as `DatabaseDamaged`. `a_queued_write_to_a_circles_row_whose_key_is_damaged_does_not_stop_the_store` is expected to fail.
It also stops if the store's own rows do not match their digest, or if it meets such a row during a load.

**Attacked.** A circle row's text, key, reference or audience was damaged before each of six kinds of change, with and without a queued write to that row. Damage to a text or a reference never stopped the store, nor to a key with nothing queued.
A damaged audience stopped the device, and was called `StorageFailed`. Both are fixed. Only their author has tried the fix for that stop.
