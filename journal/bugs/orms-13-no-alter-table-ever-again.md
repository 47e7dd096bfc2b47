# orms-13: after 314 rebuilds no table can be altered

Status: fixed.

**Found by.** Independent testing with apps and their ORMs.

**How it showed.** An unlisted limit refused `ADD COLUMN`.

**Cause.** Each `ALTER TABLE` was charged for life.

**Fix.** From format 8 the limit is for one migration. It is listed, as is that on converted columns, which stays for life because it bounds what is stored.

**Test.** `attacks/migrated_rules.rs`, `earlier_migrations_alterations_do_not_count_against_a_later_one`.

**Cost.** An admin can make a newcomer's first check of the schema slower. The limits on statements and bytes still bound it.
