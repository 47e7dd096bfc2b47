# tables-13: a search ignores `INSERT OR REPLACE`

Status: fixed.

**Found by.** Independent testing of rows and tables.

**How it showed.** It kept the first revision, and later none.

**Cause.** An entry whose rowid was taken was dropped and forgotten.

**Fix.** Every claimant is listed. Under a replacing trigger the highest key has the entry, as in SQLite when keys rise. If SQLite would fail, searches fail as `CheckFailed`. Refusing such triggers was the plan, but would stop schemas that can work.

**Test.** `fold/triggered_searches.rs`, which compares generated writes with SQLite's own triggers.

**Cost.** One more index on each new table of keys. An older one is scanned when rows share a rowid.
