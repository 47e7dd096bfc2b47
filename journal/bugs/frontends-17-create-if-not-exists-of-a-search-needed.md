# frontends-17: CREATE IF NOT EXISTS of a search needed a relay

Status: partly fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** An app that repeats its schema at each start failed offline.

**Cause.** The driver knew neither `VIRTUAL TABLE` nor `main.`. And a trigger that only feeds a search is not in `sqlite_schema`.

**Fix.** It knows both forms. The trigger remains: a schema keeps what it feeds and not its name, and taking any such trigger for present would silently skip a new one.

**Test.** `test_creating_a_search_that_exists_needs_no_relay`, and an expected failure beside it.

**Cost.** None.
