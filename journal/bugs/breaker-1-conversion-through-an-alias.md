# breaker-1: a late value was applied unconverted after a conversion through an alias

Status: fixed.

**How it showed.** A migration turned dollars into cents through a derived table or a `WITH` clause. A write that had missed it then set a price to 7, and was `applied`.
So it was after a join on the old value, a generated column, or a temporary table that was filled by a join.

**The cause.** The fix of [migrations-1](migrations-1-late-values-left-unconverted.md) looked for the column's name only in the assigned value, which here has only an alias.

**The fix.** `draws_on` no longer traces a route. An assigned column counts as converted unless its value is a constant, or nothing that any part of the statement reads can hold the column's values.
`*`, `NATURAL` and `IN table` read every column. A column whose origin is unknown can hold anything.

**The test.** `a_late_value_loses_whatever_name_its_column_was_converted_under`, in `rows/tests/fold/late_writes.rs`, failed without the fix.

**The cost.** A rule of format 6. More late writes lose as `SchemaChanged`, with their content kept: the column may be named only in the `WHERE`, or the statement may read a table that the migration has written before.
The rule sees one migration at a time. A column that gets its values back by a subquery in a later migration than the one that copied them out still takes the late value.

**Attacked.** The attack ran 85 migrations against four late writes, compared with SQLite: aliases, joins, rebuilds, detours, quoted names and keywords as names. Held, except what passes for filling NULLs (probe-3).
