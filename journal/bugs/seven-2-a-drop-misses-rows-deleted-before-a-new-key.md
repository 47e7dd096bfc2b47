# seven-2: a drop does not erase rows that were deleted before their table got another key

Status: fixed. It was new in format 7 for a dropped table, where 52ec8ed2 showed a newcomer nothing.

**How it shows.** The table is `t (id TEXT PRIMARY KEY, pw TEXT)`.

1. Insert `('x', 'swordfish')`, sync, delete it, and sync.
2. Migrate: `CREATE TABLE n (k INTEGER PRIMARY KEY, id TEXT, pw TEXT); INSERT INTO n SELECT NULL, id, pw FROM t; DROP TABLE t; ALTER TABLE n RENAME TO t`.
3. Migrate: `ALTER TABLE t DROP pw`, or `DROP TABLE t`.

`circlestore_deletions` and the database file still have `swordfish`. After the table's drop, someone who joins reads it there too. The guide says that dropping a table or a column erases it from deleted rows.
It lasts until the delete is forgotten, which is a week by default. A rebuild whose new key comes from the row's own columns is not affected.

**Cause.** In step 2 the record cannot be converted, so it stays under the old table, with the columns that were copied (`without_dropped` in `state/deletions/erasing.rs`). Step 3 cuts the new table, and `erase_among` looks only at that one's records.

**The fix.** `stays` in `erasing.rs` says from the schema alone whether a record may still hold a value, and every drop asks it of the records of dropped tables too. It follows a row-by-row copy
column by column, through any number of rebuilds. Any other statement does not say where the values went, so the next drop of anything erases them. The record still counts as `left`.

Erasing in step 2 would have been simpler, but a rebuild is not meant to destroy anything, and the listed values are all that its user has of the row.

**What remains.** If one migration copies a table by a join, and drops both the table and the copy, the values stay until the next drop. A circle's `parent` record is never converted at a drop,
so from reading, it can no longer be restored once its table has had new keys and has then lost a copied column.

**Checked by** `a_drop_reaches_rows_that_were_deleted_before_their_table_got_new_keys` in `rows/tests/fold/deleted_rows.rs`.
