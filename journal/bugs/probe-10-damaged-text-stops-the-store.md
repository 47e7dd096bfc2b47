# probe-10: a damaged text in one circle's row stopped the whole store

Status: fixed where the digest can prove what the row was. See the last paragraph.

**How it showed.** Another program had made one text in a circle's row invalid UTF-8. A delete of the row's parent, or a migration of its table, then failed every sync as `InvalidText`.

**Cause.** That error was not [put down to the circle](fold-6-circle-fails-in-a-migration.md). Nor could the circle be taken out of view, since its rows are first copied, which read the same text.

**Fix.** A stored value that cannot be read counts as a failure of its circle, which is then loaded again. The copy has replacement characters for invalid text.

**Test.** `a_damaged_text_in_a_circles_row_stops_neither_a_delete_in_the_store_nor_a_migration`, in `crates/circlestore/tests/attacks/failed_circles.rs`, failed without the fix.

**Cost.** None.

**Attacked.** A circle row's text, key, reference or audience was damaged before each of six kinds of change, with and without a queued write to that row. Damage to a text or a reference never stopped the store, nor to a key with nothing queued.
A damaged audience names no circle, and a queued write cannot be taken off a row whose key has changed. Both can still stop the device, as `DatabaseDamaged`. The first was called `StorageFailed`, which is fixed, with a test in the same file.
The row does not say which circle to load again.

**A fix that was taken out.** When the fold met such a row, the device deleted all of them, and loaded again each circle whose rows then differed from their digest. The store went on in five staged cases.
But the copy that a device keeps of a circle while it loads it again lacked the deleted row. When a reset voided that row's write before the load, the row was nowhere, and the sync ended as `Current`.
`a_device_keeps_a_damaged_row_that_may_become_the_last_copy` shows that, and passes now. A copy of the row would have to go when its user leaves the circle, and nothing says which circle that is.

The same attack found that a restart dropped such a row, which is [owed-7](owed-7-a-restart-drops-a-row-that-names-no-audience.md).

**Review of a changed test.** That fix had moved `a_row_whose_audience_cannot_be_read_is_reported_as_damage_and_not_as_a_failing_disk` to a row with a queued write. It was then less strict: the sync could fail while it took that write off, before the fold met the row.
The test is back as it was, and the case with a queued write has a test of its own. An app's delete that meets such a row is still refused as `DatabaseDamaged`, as that fix had it.

**Mending the row.** A row whose audience is unreadable is still counted in its audience's digest. The device now gives such rows to each audience in turn, takes its undecided writes off, and keeps the result
if the rows match the digest. That proves both where they belong and that nothing else in them has changed, so nothing is deleted or loaded again, and a queued write to the row survives.
If no digest matches, as when the key is damaged too, the device still stops as `DatabaseDamaged`, with the row as it was. The three tests that expected that stop now damage a second column, or expect the mending.
