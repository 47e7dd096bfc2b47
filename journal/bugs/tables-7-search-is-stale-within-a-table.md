# tables-7: a search goes stale if its trigger reads another row of its table

Status: fixed.

**Found by.** Independent testing of rows and tables.

**How it showed.** A renamed parent's children were not found.

**Cause.** The first mention of the table was taken for the row itself.

**Fix.** Only a mention that is matched by the whole key of `new` is (`selects_own_row`).

**Test.** `fold/triggered_searches.rs`, which compares generated writes with SQLite's own triggers.

**Cost.** Other such triggers compare the whole index at each change of their table.
