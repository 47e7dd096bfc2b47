# seven-2: a drop does not erase rows that were deleted before their table got another key

Status: open. New in format 7 for a dropped table, where 52ec8ed2 showed a newcomer nothing.

**How it shows.** The table is `t (id TEXT PRIMARY KEY, pw TEXT)`.

1. Insert `('x', 'swordfish')`, sync, delete it, and sync.
2. Migrate: `CREATE TABLE n (k INTEGER PRIMARY KEY, id TEXT, pw TEXT); INSERT INTO n SELECT NULL, id, pw FROM t; DROP TABLE t; ALTER TABLE n RENAME TO t`.
3. Migrate: `ALTER TABLE t DROP pw`, or `DROP TABLE t`.

`circlestore_deletions` and the database file still have `swordfish`. After the table's drop, someone who joins reads it there too. The guide says that dropping a table or a column erases it from deleted rows.
It lasts until the delete is forgotten, which is a week by default. A rebuild whose new key comes from the row's own columns is not affected.

**Cause.** In step 2 the record cannot be converted, so it stays under the old table, with the columns that were copied (`without_dropped` in `state/deletions/erasing.rs`). Step 3 cuts the new table, and `erase_among` looks only at that one's records.

**A way to fix it.** When a migration cuts any table, also erase the records of dropped tables that were copied into it. Or erase such a record in step 2, since no undo can bring it back, and still count it as `left`.
