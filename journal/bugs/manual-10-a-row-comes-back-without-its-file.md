# manual-10: after a restore, a deleted row, a conflict or a voided row loses its file

Status: fixed.

**Found by** independent testing of the operator's manual.

**How it showed.** The backup had the photos and lacked their claims. Readers got `FileNotUploaded`, and the relay then deleted them.

**Cause.** Only the source claimed again, and only for the rows in view.

**Fix.** The source also reads its conflicts and deleted rows. Every other device adds what it has seen and the source may not have: new files in later writes, and copies and moves in earlier ones.
A write that may have lost claims only a file that has no other claim.

**Test.** `a_restore_keeps_the_files_of_deleted_rows_of_conflicts_and_of_voided_rows`.

**Cost.** After a resume, each device checks the files that it has seen copied or moved. Any member with its reference, and not only the source, can claim a file that has lost all its claims, for an audience that its uploader has been in.
An honest device does so too if the uploader's own copy of the reference into that audience had lost, since it cannot tell that from a first write.
