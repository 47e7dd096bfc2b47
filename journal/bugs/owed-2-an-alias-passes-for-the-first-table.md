# owed-2: a sort by number passed to a moved column by way of an alias

Status: fixed.

**How it showed.** `SELECT van.* FROM van v, note van ORDER BY 3` still ran after a rebuild had moved the third column of `note`, and sorted by another.

**Cause.** The fix of [sweep-1](sweep-1-a-sort-by-an-unmoved-column-is-refused.md) took `NAME.*` for the first table's if `NAME` was that table's name or the word after it. But a table with an alias leaves its name to another, and the next word may be `JOIN`.

**Fix.** Only the name by which the query knows that table counts (`steady_results` in `schema/migrate/places.rs`).

**Test.** Five queries of `no_spelling_of_a_number_or_a_star_sorts_by_a_column_that_has_moved`, in `rows/tests/fold/sandbox.rs`, failed without the fix.

**Cost.** None.

**Attacked.** Only read. Whatever follows the table's name and is not in the list counts as its alias, so a word that the list lacks can only get a query refused, unless the query has given that very word to another table.
