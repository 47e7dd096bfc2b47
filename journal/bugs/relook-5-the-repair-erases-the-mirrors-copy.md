# relook-5: the manual's repair of one store erased the mirror's copy of it

Status: fixed. Found by independent testing of the fixes.

**How it showed.** The page said to delete the store and restore it from the mirror. That restore failed as `UnknownStore`.

**Cause.** The sentence was written with the fix of engines-8, and not followed to the letter. A deletion reaches the mirror within seconds.

**Fix.** The page has the mirror restored to a folder first, before any relay starts.

**Test.** None in the project, since only the page changed.

**Cost.** None.
