# sweep-1: a sort by the number of a column that had not moved was refused

Status: fixed.

**How it showed.** In seed 2175, `SELECT * FROM t ORDER BY 1, 2` failed with `SqlNotAllowed` after an honest rebuild. The first two columns were where they had always been. The simulation's app had then been changed to avoid the query.

**Cause.** A fix for [migrations-7](migrations-7-an-apps-sql-changes-its-meaning.md) refused every statement that had a `*`, a number after `BY`, and the name of a rearranged table. It asked neither which column the number meant, nor whose it was.

**Fix.** A number is judged in its own query (`schema/migrate/places.rs`). It may name a result before the first `*`. If that `*` starts with the query's first table, it may also name one of that table's leading columns that are still where they were declared.
The simulation's app uses its former query again.

**Test.** `after_a_rebuild_a_query_may_sort_by_the_number_of_a_column_that_has_not_moved`, in `crates/circlestore-rows/tests/fold/sandbox.rs`. It fails without the fix, and also lists numbers that must still be refused.

**Cost.** None. The rule still errs towards refusing: a number that lies behind a moved or dropped column, in the `*` of a subquery, a view or a later table, or in a rearranged table that has been [renamed to a name that another has had](sweep-4-a-sort-of-a-renamed-table-is-refused.md).

**Attacked.** Staged with fifteen queries: other spellings of the number, a table in quotes or parentheses, a view, a common table expression, and aliases. An alias that was another table's name got through, which is [owed-2](owed-2-an-alias-passes-for-the-first-table.md). The others held.
