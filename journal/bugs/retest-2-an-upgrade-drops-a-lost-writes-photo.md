# retest-2: an upgrade dropped the claim of a lost write's photo

Status: fixed.

**Found by** independent testing of the fixes to files.

**How it showed.** A note with a new photo was queued in a folder of format 7, and lost after the upgrade. Restored from its conflict, it had no photo.

**Cause.** The conversion marked no queued claim as one that survives a loss.

**Fix.** It marks those of a file's first write, as a commit does.

**Test.** `a_queued_writes_new_file_keeps_its_claim_through_the_conversion_and_a_loss`.

**Cost.** None.
