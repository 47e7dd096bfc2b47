# A device's own rowids

## The problem

A table with a key of its own also has a rowid, which each device chooses. `INSERT INTO page …; INSERT INTO starred VALUES (last_insert_rowid())` stored 1 on its writer, and
the join then found another page on every other device. An earlier check refused only a statement that also used an FTS table's rowid, and went by its words.

## Options

None but the last was built, so there are no figures to compare.

| option | why not |
| --- | --- |
| Sync the rowid, as a table with no key does. | Up to 8 bytes in each row, index entry and insert, paid by the many apps that never use it. Existing stores have no common numbers, and a circle's would have to avoid those of rows that its writer cannot see. |
| Make it a hash of the key. | Inserts would land all over the b-tree, and a plain `SELECT` would lose the order of insertion. |
| Refuse each write that reads one, by SQLite's authorizer. | The authorizer does not say what a value is read for. `UPDATE t SET … WHERE rowid = new.rowid` and `DELETE … WHERE rowid NOT IN (SELECT min(rowid) …)` are common, and right. |
| Follow registers in the compiled program. | It needs a model of each opcode, and registers are reused. |
| Follow values in the parser's tree. | Chosen. |

## The rule

Each expression has an origin: a device's own rowid, a synced value, both or neither. It passes through operators, functions, subqueries, common tables, views and an index's feeds.
A comparison passes none on. A statement is refused if a rowid reaches a synced column, or is tested for equality with a synced value.

The second half is there for numbers that were stored earlier, imported, or bound by the app. Their join is refused, where it would give another row.

A trigger is judged once for each schema. The authorizer then names it whenever SQLite compiles it into a statement, so nothing here has to work out which triggers a statement fires.
No definition is refused, since that would change the verdicts of migrations in old logs.

**Left.** An app that binds the number both when it stores it and when it looks it up still [finds another row](bugs/rows-15-smaller-wrong-answers.md).
