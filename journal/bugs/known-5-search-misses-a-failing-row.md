# known-5: a search misses a row on which its trigger fails

Status: fixed.

**Found by.** A review of what the journal and the docs admit, and then a script on the real programs.

**How it showed.** `json_extract` failed on a value that an offline device had written.

**Cause.** A failure counted as no entries.

**Fix.** The row is listed, and searches fail as `CheckFailed` until it is corrected.

**Test.** `fold/triggered_searches.rs`, which compares generated writes with SQLite's own triggers.

**Cost.** One bad row stops the index's searches.
