# frontends-7: a DB-API migration skipped a cascade that the app had seen

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** A transaction deleted a patient, inserted another under her key, and made an index. Her doses became his.

**Cause.** A migration runs delete actions at its end, when the key was back.

**Fix.** Before sending, the driver repeats each run of changes one by one, and compares the children's references with what the migration gives. It refuses if they differ, if a later statement reads such a child, or if it inserts a parent whose children may be in circles.

Comparing all rows was rejected: times and hidden keys differ between two rehearsals. Spelling the actions out as statements cannot reach circles.

**Test.** `test_a_migration_is_refused_if_its_delete_actions_would_differ_from_those_that_the_app_saw`.

**Cost.** Such a transaction must commit after its delete. A migration that deletes is rehearsed twice more.
