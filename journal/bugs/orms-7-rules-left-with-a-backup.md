# orms-7: a rebuild that keeps the old table loses its rules

Status: fixed.

**Found by.** Independent testing with apps and their ORMs.

**How it showed.** An append-only signature could be altered, and a sum stopped summing.

**Cause.** The checks ran only if one migration dropped the old table and created the new.

**Fix.** They run whenever a table takes a name (`predecessor_in_name`).

**Test.** `attacks/migrated_rules.rs`, `a_table_that_takes_anothers_name_in_any_number_of_steps_must_state_its_rules`.

**Cost.** Such a migration must state the rules.
