# frontends-21: Larkspur told a suspended nurse that no visits were planned

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** It showed an empty day, and no sign of her pending note.

**Cause.** Screens took a failed query for no rows.

**Fix.** The frame shows the error in their place, with the number of unsent changes.

**Test.** "a suspended phone says so, and shows what it has yet to send".

**Cost.** None.
