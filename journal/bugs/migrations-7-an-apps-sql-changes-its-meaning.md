# migrations-7: an admin can change which column an app's query reads

Status: fixed in format 7, where a rebuild cannot reorder a circle table's columns (`schema/migrate/column_order.rs`). Dropping a column still moves the later ones up, and takes `--destroy`. The rest of this page is from before that.

**How it shows.** An app publishes a value that it reads, and a migration makes the same query return a circle's secret instead.

**What is fixed.** Such a statement fails with `SqlNotAllowed`. [The guide](../../docs/guide/migrations.md#a-migration-cannot-reach-into-circles) has the rules. They cover:

- a name that is unqualified, also inside a common table expression, or that meant an alias, or a string in double quotes;
- a qualified name, where two tables have the same alias and the inner one has gained or lost the column;
- a `*` of a rearranged circle table, whose columns SQL itself pairs with others by their places.

**What is left.** A rebuild can reorder a circle table's columns, and an app that reads the result of a plain `SELECT *` by position then gets other values. The library is given the same statement and the same migration by three apps that need different answers.

| the app reads | the new order | the old order | a refusal |
| --- | --- | --- | --- |
| by name | right | right | stops it |
| by position, and was written for the old schema | wrong | right | right |
| by position, and was written for the new schema | right | wrong | stops it |

Keeping the old order would thus give honest apps wrong values, which SQLite does not. Refusing the migration would stop the rebuilds that ordinary tools make, and any column of a circle table can be the secret one.

**The tests.** In `rows/tests/fold/sandbox.rs`, `a_qualified_name_does_not_pass_to_an_outer_table_with_the_same_alias` and `a_statement_that_takes_a_stars_columns_by_their_places_is_refused_after_a_rebuild` failed without their fixes.
`a_rebuild_does_not_change_what_a_star_shows_in_each_place` is expected to fail.

**The cost.** After such a rebuild, a compound query that has a `*` and names that table must list its columns, even if its arms would still agree. So must a query with a `*` that sorts or groups by a number, unless [that column is sure not to have moved](sweep-1-a-sort-by-an-unmoved-column-is-refused.md).

**Attacked.** A subquery that starts with `WITH` was still paired with a row by its columns' places. It is now refused too, and the second test has it.
Three more statements got past the fix: a number after `ORDER BY` or `GROUP BY`, a subquery that is compared with a row and follows a comma, and one that follows `IS DISTINCT FROM`. They are refused too, and are in the same test.
