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

A trigger is judged once for each schema. The device replaces the body of its own copy with a call that fails, so only a write that fires it is refused. At first the authorizer refused
every statement that SQLite compiled it into, which [stopped sound writes](bugs/defaults-6-sound-uses-of-rowids-are-refused.md). No definition is refused, since that would change the verdicts of migrations in old logs.

## A number that the app binds

An app reads a rowid, binds it into a synced column, and on another device binds that value to look the row up. It finds another row. There are three places at which to stop that.

**Refuse the store.** Chosen. An app that binds its own number 1 makes exactly the calls of one that binds the rowid 1. So each device numbers new rows from 2<sup>46</sup> + its number × 2<sup>30</sup>, and a write is refused if it stores
the rowid of a row that exists, as a number or inside a text. Refusing the whole range would also refuse an app's own 14-digit numbers. Only a table's first row needs a number, since SQLite counts on from the largest.
The fold's insert always asks for one, and the app's statement is rewritten only while the table is below the range. Moving the row afterwards was rejected, since `RETURNING` and triggers have seen its number by then.
A rowid now takes 7 bytes in its row and 6 in each index entry, where a table of a million rows took 3 and 3.

A statement of several rows at first asked only for its first row's number. If `OR IGNORE` skipped that row, the others were numbered from 1, and `RETURNING rowid` gave those numbers out. Each row now asks, and a skipped one leaves a gap.
That cannot be done where a trigger inserts into the same table: SQLite computes all the statement's rows first, and the trigger's row would take the next one's number. There the rows are moved afterwards, and a statement that may have returned their small numbers fails.

An import adds the start of the ranges to the rowids that it finds. It once kept them, since the file's other tables may hold them, but those numbers named no row on any other device. The founder can still convert them to keys. A migration numbers from 1, since its statements must give every device the same result. Its rows are moved into the range once it has applied.
So are those that a trigger puts into an empty table, at the end of the app's statement: only a trigger has seen their numbers by then.
Rows from before format 9 stay as they are. The app may have bound their numbers into a local table, where nothing tells them from its own.

**Refuse the read, or the lookup.** Picking a row by a rowid that the same device has read is documented, right and common. It was built once, and [stopped ordinary reads](bugs/records-1-an-entry-stops-other-tables-reads.md).

**Make the rowid the same everywhere.** Two offline devices must then choose different numbers, and each number must travel with its row. That is the hidden key, which a table with no primary key has.
Giving one to every table would do nothing for existing rows, whose devices have no common numbers. It would add up to 8 bytes to each insert, each index entry and each row of a checkpoint, for all the apps that never store a rowid.

A schema can choose that design table by table. We did not make it the only one. SQLite itself does not keep such rowids through a dump or a `VACUUM`.
The [limits](../docs/reference/limits.md#a-devices-own-rowids) say so.
