# returned-2: a restored upsert applies again

Status: fixed.

**Found by** independent testing of recoveries.

**How it showed.** Cleo restores Ben's lost dose of 5, and Ada corrects it to 2. Ben returns, and it is 5 again with no conflict. His lost update of the inserted row did the same.

**Cause.** Inserts are restored without waiting for their author, since a repeat was expected to lose as a duplicate. In an `upsert` table it merges.

**Fix.** As for [returned-3](returned-3-a-restored-and-moved-row-comes-back.md).

**Test.** `a_correction_to_a_restored_row_outlasts_its_authors_upsert_and_update`.

**Cost.** None of its own.
