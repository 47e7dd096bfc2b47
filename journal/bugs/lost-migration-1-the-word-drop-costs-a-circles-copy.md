# lost-migration-1: a lost migration whose text contains `drop` costs a circle its later writes

Status: fixed. It came with the fix of [seeds-17](seeds-17-a-value-lands-in-another-migrations-column.md).

**How it showed.** By hand, with real devices. Copy the relay's folder. On an admin's second device, migrate with `ALTER TABLE p ADD COLUMN dropoff TEXT`, where `p` holds only the store's rows.
Have two members write to another table in their circle. Start the relay on the copy, and restart the store from the admin's first device, which has not read the migration.
At 4fe17fbe the circle resumes without those writes. When the author of the one that had applied returns, it ends `rejected` as `SchemaChanged`. The circle keeps both if the column is called `pickup`, and at a7d4493c.

**Cause.** `rests_on_writes_after` asked `migrations_behind_circles`. That counts every migration with the letters `drop` anywhere in its text, in case it has dropped a trigger.

**Fix.** It asks only whether a circle table gained a column in the lost range. Real drops and rewrites were already covered by `is_tied_after`.
The scene `a_copy_is_a_source_if_the_lost_migration_added_only_to_the_stores_own_tables` has such a name too, and failed before the fix.
