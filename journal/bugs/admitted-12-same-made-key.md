# A restored backup made the same integer key as its original, and overwrote that row

Status: fixed.

**How it showed.** An original and its restored backup each inserted a row with no key into a table with `merge: upsert`. Both writes were `applied`, and the table had only the second row.

**Cause.** A new key depends only on the table's keys, the clock and the device's number. The fold merged any two inserts of one key.

**Fix.** Capture marks an insert whose key the library made, with a `Read` of no row (`mark_inserts` in `capture/new_keys.rs`). The fold does not merge such an insert. It loses as `DuplicateKey`, and its content is in the conflicts,
as in any other table. This also covers two devices whose numbers are 65,536 apart. A spanning write needs no new guard: its inserts into such a table already have the guard that any other write to the circle fails.

**Test.** `an_insert_whose_key_the_library_made_is_not_merged_into_a_copys_row`, in `crates/circlestore-rows/tests/fold/new_keys.rs`. It fails with the fix undone.

**Cost.** Such an insert takes a few more bytes. The rule changes a verdict, so it holds from store format 6 on, and a store of format 5 has the bug until it is raised. Readers of version 5 ignore the mark.

**Attacked.** Fourteen cases were staged with a copied folder: `REPLACE`, an upsert, a query, a trigger, a savepoint, later statements on the row, and five migrations before the copy synced. A migration that adds `merge: upsert` [broke it](phone-2-made-key-merged-after-a-migration.md). The others held.
