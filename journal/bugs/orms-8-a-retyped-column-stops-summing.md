# orms-8: a `sum` that gets a new name and type stops summing

Status: fixed.

**Found by.** Independent testing with apps and their ORMs.

**How it showed.** 10 - 1 - 1 was 9.

**Cause.** A copy through `CAST` under another name is a new column.

**Fix.** The author's device refuses a migration that drops a ruled column if all that was made from it alone has no rule. Inheriting would be a guess: `stock > 0` is no sum. `/* drops: merge rules */` says that it is meant.

**Test.** `attacks/migrated_rules.rs`, `a_column_that_is_made_from_a_dropped_sum_gives_up_that_rule_only_on_purpose`.

**Cost.** Alembic needs two revisions for that change.
