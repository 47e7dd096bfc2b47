# frontends-6: merged inserts saw other rows than the app had

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** Three inserts with `(SELECT max(place) + 1 …)` in a DB-API migration all got 1.

**Cause.** The driver merged them into one insert, whose values SQLite computes first.

**Fix.** Only inserts whose values look at no table are merged.

**Test.** `test_each_inserts_subquery_sees_the_rows_before_it`.

**Cost.** Such inserts count singly against the 200 statements.
