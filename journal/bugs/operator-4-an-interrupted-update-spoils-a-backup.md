# operator-4: an interrupted update spoilt a backup

Status: fixed. Found by independent testing of the operator's tools.

**How it showed.** Its restore failed as `ChunkLost`.

**Cause.** The log was extended before the chunks that it named were copied.

**Fix.** Chunks go first.

**Test.** `an_update_that_stops_among_the_chunks_leaves_no_record_that_names_them`.

**Cost.** None.
