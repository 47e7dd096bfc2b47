# rows-15: smaller wrong answers

Status: fixed, but for one case that is a [limit](../rowids.md#a-number-that-the-app-binds).

The tests are in `plain_answers.rs`, `rowids.rs` and `kept_writes.rs`, in `crates/circlestore-rows/tests/fold/`. That of the import is in `crates/circlestore/tests/attacks/imports.rs`.

| how it showed | cause | fix |
| --- | --- | --- |
| `SELECT * … ORDER BY 2` sorted by a dropped column. | SQLite still has the column. | A query that may count or compare the columns of `*` reads such a table through a subquery of the app's columns. |
| `SELECT DISTINCT *` gave a row twice. | It compared the hidden key. | The same. It covers compound queries and `NATURAL JOIN`. |
| `INSERT … SELECT … UNION ALL` stored a large integer as a real. | The query became a common table, with its first branch's affinity. | An empty branch with no affinity goes first. |
| An import gave one column of an FTS table another's text. | Columns were paired by place. | They are paired by name. |
| A late write to a table that was retyped and then dropped lost whole. | Its old values were judged by the new types. | From format 6 the change is kept as `TableDropped`, and the rest applies. |
| `REPLACE` removed both its new row and the row that this referenced. | The cascade took a row that was inserted after the delete. | It leaves that row, and the commit fails with `ParentMissing`. |
| A trigger that a delete action fired fired itself for ever. | Each action is a new statement. | The transaction fails with `CheckFailed` after 1,000 such rounds. |
| The same two, in a view, a trigger or a statement that writes. | Only queries had the subquery. | These have it too. |
| The same two, in a statement that names a rowid, an index or a schema. | A subquery has none of those, so it was left out. | `*` is written as a list of columns (`schema/stars.rs`). Beside `USING`, `NATURAL` or a subquery with no alias, an app's statement is refused. |
| The same two, through a view or a trigger whose `*` cannot be written out, or that then no longer compiles. | Refusing the definition would make migrations lose that have applied. | It stays. A statement in which its hidden columns may count fails as `SqlNotAllowed` (`schema/unlisted_stars.rs`). |
| An FTS table that the app filled by a table's `rowid` found other rows on other devices. | A rowid beside a table's own key is one device's, and the FTS table's rows are synced. | A statement that stores such a rowid in any synced column, or matches it with one, fails as `SqlNotAllowed` ([rowids](../rowids.md)). |
| The audit called a migration that lost `Malformed`. | See [check-1](check-1-lost-migration-called-malformed.md). | It has its true name. |
| An export lost hidden keys. | They were not copied. | They already are copied as rowids. |

**The limit.** An app still finds other rows on other devices if it carries a device's own rowid from one statement to the next, both when it stores it and when it looks the row up. The number is then an ordinary integer. `INSERT INTO page_search (rowid, body) VALUES (?, ?)` with 1 is right if 1 is the app's own number, and wrong if it came from a rowid, and the library sees the same in both.

Three ways to refuse it were weighed, and none was built, since each stops apps that are right:

- Refusing an entry whose number is also a rowid that the transaction has just made. An app that numbers its rows from 1 has that coincidence at its first insert.
- Refusing every use of a device's own rowid, once the schema has such an FTS table. Most drivers ask for the last rowid after every insert.
- Starting each device's rowids in a range of their own, so that the numbers can be told apart. An import keeps the rowids that it finds, so those would still pass.

**Cost.** In a store that has a dropped column or a hidden key, the text of a query with `*` is read once more. So is a statement that names an FTS table which the app fills. It is refused even if it only sorts by the device's rowid.
Where a view or a trigger keeps a hidden column, the refusal goes by the text. So it also meets a statement that counts another `*` beside that view, or whose trigger would not have met its `WHEN`.

**Attacked.** The subquery missed `ORDER BY (2)` and `ORDER BY +2`. It also took a keyword that was an alias for a clause, and showed in the names of result columns. These are fixed, with a test in `plain_answers.rs`.

A view that showed a device's rowid under another name got round the refusal for FTS tables. The views that a statement names now count as part of it: `a_view_does_not_pass_one_of_the_devices_own_rowids_to_a_search_index`.
Queries and triggers of FTS tables with external content give what they gave at e911abe3, except for a counted `*` beside a subquery with no alias, as above.

The refusal of a hidden column was tried on 22 schemas with ordinary views and triggers, with a dropped column and a hidden key. Each migration applied, and each schema took seven queries and an `INSERT OR REPLACE`.
Only a view that had `USING` and a column named `oid` met it, in three of the queries. No definition is rewritten otherwise than before, which was only read.

**An attempt that was taken out.** While a synced FTS table had an entry under a small number, every statement that returned a device's own rowid, or looked a row up by it, was refused.
That stopped the wrong answer, but let any writer make ordinary reads fail on all devices: see [records-1](records-1-an-entry-stops-other-tables-reads.md).
