# verdicts-19: the restore of a lost write of nearly 2 MiB shares none of its files

Status: fixed.

**Found by** independent testing of verdicts.

**How it showed.** The row applied, its readers got `NotAMember`, and its writer was told nothing.

**Cause.** Such a restore only names its conflicts, and references were sought in the rows that it spells out.

**Fix.** The draft keeps the rows until it is queued, and they are searched too.

**Test.** `a_restore_that_is_too_large_to_spell_out_its_rows_shares_their_files`.

**Cost.** None.
