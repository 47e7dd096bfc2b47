# mended-4: an unused foreign key stopped the copy

Status: fixed.

**Found by.** Independent testing of the fixes.

**How it showed.** A lost circle's rows stayed in the copy, although nothing referenced them.

**Cause.** The fix of frontends-18 asked only whether such a key exists.

**Fix.** It compares the transaction's counts of changed rows in the referencing tables, which needs no right to read them.

**Test.** `copying_again_keeps_views_indexes_and_unused_foreign_keys`.

**Cost.** Two queries for each replacement of a table's rows.
