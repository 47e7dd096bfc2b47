# A restore lost the claims of a move

**Found by** independent testing of the fixes to files.

**How it showed.** A record was moved after the backup, by a nurse who was then revoked. It came back in its new circle, whose members could not fetch its photo.

**Cause.** The source could not fetch the file itself, and the old circle's claim showed that it had not lost all claims.

**Fix.** [The relay judges by the row's writer](../files-that-last.md#after-a-restore).

**Test.** `a_restore_brings_a_claim_back_only_if_its_writer_could_share_the_file`.

**Cost.** A claim that is refused is tried again for about eleven days.
