# files-18: a bad sector on a relay was never mended

Status: fixed.

**Found by** independent testing of files.

**How it showed.** With the start of one page zeroed, the relay could not store the mended chunk, and its author's syncs timed out.

**Cause.** `REPLACE` frees the old row's pages by following their pointers, and one was gone.

**Fix.** New bytes get a new row, and a damaged row is left where it is. Dropping chunks passes over such a row too.

**Test.** `a_chunk_whose_pages_are_broken_on_the_relay_is_mended`.

**Cost.** One more lookup for each chunk that is stored. A damaged row's room is never given back.
