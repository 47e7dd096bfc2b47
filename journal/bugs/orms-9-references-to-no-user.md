# orms-9: a migration leaves references to users who do not exist

Status: fixed.

**Found by.** Independent testing with apps and their ORMs.

**How it showed.** An author column was filled with names, and nobody could edit the rows.

**Cause.** Only writes were checked.

**Fix.** From format 8 the migration loses if a store row comes to name no user. A circle's row is set aside if its value is not shaped like an id. A circle that is replayed has no roster at hand, so a well-formed unknown id still passes there.

**Test.** `attacks/migrated_rules.rs`, `a_migration_leaves_no_reference_to_a_user_who_does_not_exist`.

**Cost.** Two scans of each such table that a migration rewrites.
