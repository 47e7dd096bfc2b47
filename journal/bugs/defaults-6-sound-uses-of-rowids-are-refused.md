# defaults-6: statements that misuse no rowid are refused

Status: fixed, with two tests in `crates/circlestore-rows/tests/fold/rowids.rs`. Reproduced on the command line at ac38a5f5. Both statements work at 52ec8ed2.

**One search index over two tables.** `page` has a text key, and `item` has an `INTEGER PRIMARY KEY`. A trigger on each inserts its name, `new.rowid` and its text into
`every`, which is `fts5(kind UNINDEXED, ref UNINDEXED, body)`. This query is right on every device, and fails as `SqlNotAllowed`:

```sql
SELECT i.body FROM every('milk') JOIN item i ON kind = 'item' AND i.id = ref
```

So does the same join with a `UNION ALL` of the two tables.

**A trigger that does not fire.** A trigger on `todo` sets `pos = new.rowid`, `WHEN new.pos IS NULL`. Every insert into `todo` now fails, even one that gives `pos`.
`schema check` still says that the schema keeps every rule.

**Cause.** A column has one origin, which is the sum of all its sources. `Origin::misused_with` lets a mixed column be matched with a device's own rowid, but not with a synced value.
A trigger is judged when it is compiled into a statement, and not when it runs.

**Fix.** A match is refused only if one side is a device's own rowid in every row. A trigger is refused when it fires: before the app's first write under a schema, the device
replaces its body with a call that fails. `schema check` names it.

**What worked.** The usual FTS4 and FTS5 triggers and their joins, with and without a content table. So did `last_insert_rowid()` after an insert whose trigger writes to another table.
