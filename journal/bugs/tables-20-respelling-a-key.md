# tables-20: the case of a `NOCASE` key cannot be corrected, and the advice fails too

Status: fixed.

**Found by.** Independent testing of rows and tables.

**How it showed.** `KeyIsImmutable` for each way to do it in one write.

**Cause.** Equal keys make one net update, which may not change a key column.

**Fix.** The refusal stays, and loses nothing. The error, `schema check` and the guide now give the way that works: two writes.

**Test.** `fold/passed_keys.rs`, `a_key_is_respelled_in_two_writes_as_its_note_says`.

**Cost.** None.
