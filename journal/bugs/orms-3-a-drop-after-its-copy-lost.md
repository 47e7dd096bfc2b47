# orms-3: Alembic dropped a column after its copy had lost

Status: fixed. Found by independent testing of real apps and their libraries.

**How it showed.** Fifty numbers were only in a lost write's conflicts, and the revision was recorded as done.

**Cause.** The copy was a write of its own, whose verdict nothing read.

**Fix.** [The whole transaction is one migration](../one-migration-for-a-transaction.md).

**Test.** `FailureTest`, in `sdk/python/tests/dialect/test_revisions.py`.

**Cost.** See that page.
