# retest-7: an upgrade shared an unshared photo

Status: fixed.

**Found by** independent testing of the fixes to files.

**How it showed.** A device that had once been a source was upgraded, and claimed every file in its rows, an unshared one too.

**Cause.** Where a row's writer was unknown, a source could claim any file that it could fetch, unless the relay had noted a refusal. An older relay had noted none.

**Fix.** Without a known writer, only a file that has no claim at all is claimed. The notes of refusals are gone.

**Test.** `a_source_claims_the_files_of_the_rows_that_it_brings_back_unless_they_were_unshared`.

**Cost.** If a source has a moved row only from a checkpoint, the claim comes back only from the mover, or when someone who can fetch the file writes its reference again.
