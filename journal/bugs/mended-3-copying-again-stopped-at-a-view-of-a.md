# mended-3: copying again stopped at a view of a widened column

Status: fixed.

**Found by.** Independent testing of the fixes.

**How it showed.** Every run failed as `PostgresUnusable`.

**Cause.** The fix of frontends-19 forgot each column's declared type, and so converted it.

**Fix.** A column that the stored layout has right keeps its id and declared type.

**Test.** `copying_again_keeps_views_indexes_and_unused_foreign_keys`.

**Cost.** None.
