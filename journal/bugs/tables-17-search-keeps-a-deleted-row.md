# tables-17: a search returns a row twice, and after its delete

Status: fixed.

**Found by.** Independent testing of rows and tables.

**How it showed.** Its key had been `1` and then `1.0`.

**Cause.** Entries were listed by the key's spelling.

**Fix.** They are listed by its canonical form.

**Test.** `fold/triggered_searches.rs`, `a_row_has_one_entry_however_its_key_has_been_spelled`.

**Cost.** None.
