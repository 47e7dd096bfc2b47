# lost-migration-1: a lost migration whose text contains `drop` costs a circle its later writes

Status: open. It came with the fix of [seeds-17](seeds-17-a-value-lands-in-another-migrations-column.md). The rows stay listed, and `voided restore` brings them back.

**How it showed.** By hand, with real devices. Copy the relay's folder. On an admin's second device, migrate with `ALTER TABLE p ADD COLUMN dropoff TEXT`, where `p` holds only the store's rows.
Have two members write to another table in their circle. Start the relay on the copy, and restart the store from the admin's first device, which has not read the migration.
At 4fe17fbe the circle resumes without those writes. When the author of the one that had applied returns, it ends `rejected` as `SchemaChanged`. The circle keeps both if the column is called `pickup`, and at a7d4493c.

**Cause.** `rests_on_writes_after` now asks `migrations_behind_circles`. That counts every migration with the letters `drop` anywhere in its text, in case it has dropped a trigger.

**Fix.** None has been tried. The schema could note which migrations really have a `DROP`.
