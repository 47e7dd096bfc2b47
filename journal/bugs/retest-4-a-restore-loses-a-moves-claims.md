# retest-4: a restore loses the claims of a move

Status: partly fixed.

**Found by** independent testing of the fixes to files.

**How it showed.** A record was moved after the backup, by a nurse who was then revoked. It came back in its new circle, whose members could not fetch its photo.

**Cause.** The source could not fetch the file itself, and the old circle's claim showed that it had not lost all claims.

**Fix.** [The relay judges by the row's writer](../files-that-last.md#after-a-restore). A source that has the row from a checkpoint knows no writer, so any member of both audiences who has seen the move now names her too.

If no such device returns, the file stays with its old audience until the mover syncs, or one of that audience writes the reference again. Nothing then tells the row from one whose writer had no right to the file, and [guessing shared such files](retest-3-a-restore-shares-an-unshared-photo.md).

**Test.** `a_restore_brings_a_claim_back_only_if_its_writer_could_share_the_file`, and `a_moved_row_keeps_its_file_through_a_restore_if_a_member_of_both_audiences_saw_the_move`. The one that ends in `although_nobody_knows_who_moved_it` is expected to fail.

**Cost.** A claim that is refused is tried again for about eleven days.
