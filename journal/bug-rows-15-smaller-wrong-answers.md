# rows-15: smaller wrong answers

Status: fixed.

The tests are in `plain_answers.rs` and `kept_writes.rs`, in `crates/circlestore-rows/tests/fold/`. That of the import is in `crates/circlestore/tests/attacks/imports.rs`.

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
| An FTS table that the app filled by a table's `rowid` found other rows on other devices. | A rowid beside a table's own key is one device's, and the FTS table's rows are synced. | A statement that uses both rowids, to write or to read, fails as `SqlNotAllowed` (`schema/search/rowids.rs`). |
| The same, where the app carried the rowid from one statement to the next. | The number is then an ordinary integer. | To get from an entry to a row, some statement must name that row's rowid. It is refused, while the FTS table has a number that the library has not made. |
| The audit called a migration that lost `Malformed`. | See [check-1](bug-check-1-lost-migration-called-malformed.md). | It has its true name. |
| An export lost hidden keys. | They were not copied. | They already are copied as rowids. |

The write that files an entry under a carried rowid cannot be told from one with the app's own number, so it still applies. What fails is the step from the entry to the row, on every device and at the first search.
`a_search_index_that_the_app_fills_by_a_devices_own_rowids_leads_to_no_other_row_on_another_device` had found the other row, and the test after it lists what still works.
The refusal goes by an app's statements and the views that they name. It does not follow a rowid that a trigger uses, or one that the app stores in a table, which the guide forbids.

**Cost.** In a store that has a dropped column or a hidden key, the text of a query with `*` is read once more. So is a statement that names an FTS table which the app fills. It is refused even if it only sorts by the device's rowid.
An app that is right is also refused, if it has numbers below 2³² in such an FTS table, as after an import, and addresses another table's rows by a device's own rowids. It must use that table's key.
A test of imports was such an app. Its check that the founder keeps her rowids now runs on the same database with no entries in those FTS tables.
Where a view or a trigger keeps a hidden column, the refusal goes by the text. So it also meets a statement that counts another `*` beside that view, or whose trigger would not have met its `WHEN`.

**Attacked.** The subquery missed `ORDER BY (2)` and `ORDER BY +2`. It also took a keyword that was an alias for a clause, and showed in the names of result columns. These are fixed, with a test in `plain_answers.rs`.

A view that showed a device's rowid under another name got round the refusal for FTS tables. The views that a statement names now count as part of it: `a_view_does_not_pass_one_of_the_devices_own_rowids_to_a_search_index`.
Queries and triggers of FTS tables with external content give what they gave at e911abe3, except for a counted `*` beside a subquery with no alias, as above.

The refusal of a hidden column was tried on 22 schemas with ordinary views and triggers, with a dropped column and a hidden key. Each migration applied, and each schema took seven queries and an `INSERT OR REPLACE`.
Only a view that had `USING` and a column named `oid` met it, in three of the queries. No definition is rewritten otherwise than before, which was only read.
