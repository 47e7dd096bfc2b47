# frontends-13: a live query died if it did not compile at a hand-over

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** A view was dropped, the owning tab closed, and the view came back. Its query gave no rows again.

**Cause.** The new owner refuses such a query, and nothing tried again.

**Fix.** It is started again after each change to the schema.

**Test.** "a live query that does not compile at a hand-over gives rows once it does".

**Cost.** None.
