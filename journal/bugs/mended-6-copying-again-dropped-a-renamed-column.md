# mended-6: copying again dropped a renamed column

Status: fixed.

**Found by.** Independent testing of the fixes.

**How it showed.** Its index and grant were gone.

**Cause.** As in mended-3, its id was forgotten.

**Fix.** That of mended-3.

**Test.** `copying_again_keeps_views_indexes_and_unused_foreign_keys`.

**Cost.** None.
