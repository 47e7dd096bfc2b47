# frontends-17: CREATE IF NOT EXISTS of a search needed a relay

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** An app that repeats its schema at each start failed offline.

**Cause.** The driver knew neither `VIRTUAL TABLE` nor `main.`. And a trigger that only feeds a search is not in `sqlite_schema`.

**Fix.** It knows both forms, and asks the library for the triggers that the schema's history declares. Installing an empty trigger in its place was not chosen, since migrations' verdicts depend on what is installed.

**Test.** `test_creating_a_search_that_exists_needs_no_relay`, and the two after it.

**Cost.** The history is parsed again for each `CREATE TRIGGER` of a name that `sqlite_schema` lacks.
