# migrations-7: an admin can change which column an app's query reads

Status: partly fixed.

**How it shows.** An app publishes a value that it reads, and a migration makes the same query return a circle's secret instead.

**What is fixed.** Such a statement fails with `SqlNotAllowed` if the name is unqualified, also inside a common table expression, or if it meant an alias. A string in double quotes cannot be captured either. [The guide](../docs/guide/migrations.md#a-migration-cannot-reach-into-circles) has the rules.

**What is not.**

- A rebuild can reorder a circle table's columns, and an app that reads `SELECT *` by position then gets other values. Tools reorder columns in ordinary rebuilds, and the library cannot tell an app that reads by position from one that reads by name. So refusing either would stop ordinary apps.
- In a query that gives two tables the same alias, a qualified name passes to the outer one when the inner one loses that column. No fix has been tried. Give each table an alias of its own.

**The tests.** `a_rebuild_does_not_change_what_a_star_shows_in_each_place` and `a_qualified_name_does_not_pass_to_an_outer_table_with_the_same_alias`, in `rows/tests/fold/sandbox.rs`, are expected to fail.
