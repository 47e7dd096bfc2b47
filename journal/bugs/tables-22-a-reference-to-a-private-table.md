# tables-22: references are listed as leading to a dropped table

Status: fixed.

**Found by.** Independent testing of rows and tables.

**How it showed.** `PRAGMA foreign_key_list` named `circlestore__dropped_0` after a key became `NOCASE`.

**Cause.** Definitions were kept from following the old table only if it had a successor.

**Fix.** From format 8, also if it has a namesake. A store that has had such a migration keeps the old text until the child is rebuilt.

**Test.** `attacks/migrated_rules.rs`, `references_are_listed_as_leading_to_the_table_that_has_taken_their_parents_name`.

**Cost.** None.
