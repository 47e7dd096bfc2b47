# verdicts-7: a trigger that indexes by `last_insert_rowid()` finds another row

Status: fixed.

**Found by.** Independent testing of verdicts.

**How it showed.** The writer found the wrong notes, and other devices failed.

**Cause.** The statement runs later, when the function gives something else.

**Fix.** It stands for `new.rowid` where SQLite's would. Elsewhere the search fails by name (`schema/search/surroundings.rs`).

**Test.** `fold/triggered_searches.rs`.

**Cost.** None measured.
