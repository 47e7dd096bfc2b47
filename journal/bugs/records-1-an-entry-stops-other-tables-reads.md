# records-1: one entry in an FTS table made reads of other tables fail on every device

Status: fixed.

**How it showed.** A peer filed an entry under the `INTEGER PRIMARY KEY` 1, as it should. From then on every device refused `SELECT rowid, *` and `WHERE rowid = ?` on each table that has another kind of key.
It also refused the usual join of such a table with its own FTS table of external content. An imported database with any entry in an FTS table that the app fills was in that state from the start.

**Cause.** A fix of [rows-15](rows-15-smaller-wrong-answers.md) refused those statements while any synced FTS table had a small number, since that might be a device's own rowid. So the refusal went by rows that any writer can add.

**Fix.** That refusal is taken out. It broke apps that are right, to protect one that stores a device's own rowids against the guide. A statement that uses both kinds of rowid is still refused, by its text alone.

**Test.** `a_peers_entry_in_a_search_index_does_not_make_reads_of_other_tables_fail`, in `crates/circlestore-rows/tests/fold/plain_answers.rs`, failed with the refusal.

**Cost.** That case of rows-15 is open again, and its test is expected to fail.

Chinook was then imported with two FTS tables, one that the app fills and one with external content and a trigger. Joins, lookups by `rowid` and uses of `last_insert_rowid()` worked.
