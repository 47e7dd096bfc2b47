# frontends-15: the PostgreSQL copy committed half of a spanning write

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** While a circle reloaded, the copy had the store's part of a write beside the circle's old rows.

**Cause.** A circle is replaced only once it has loaded, and its old rows stayed meanwhile.

**Fix.** A page names the circles that are loading, and the copy removes their rows, as the device hides them. Waiting with the commit would stop the whole copy for as long as one circle lacks a key.

**Test.** `no_commit_has_half_of_a_write_while_a_circle_reloads`.

**Cost.** Such a circle is absent from the copy until it has loaded.
