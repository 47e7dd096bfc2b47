# verdicts-13: a search finds what its triggers keep out

Status: fixed.

**Found by.** Independent testing of verdicts.

**How it showed.** Drafts were found despite an UPDATE trigger's `WHEN` or a `RAISE(IGNORE)`. Text that another table's trigger added was not.

**Cause.** Only the INSERT was read.

**Fix.** The terms of a `WHEN` that read no `old` count, and so do early exits. A search that another table's trigger updates fails by name.

**Test.** `fold/triggered_searches.rs`.

**Cost.** The last kind cannot be searched until its INSERT reads that table.
