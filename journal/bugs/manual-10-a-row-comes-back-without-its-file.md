# manual-10: after a restore, a deleted row, a conflict or a voided row loses its file

Status: fixed, and so is the leak that the first fix brought.

**Found by** independent testing of the operator's manual.

**How it showed.** The backup had the photos and lacked their claims. Readers got `FileNotUploaded`, and the relay then deleted them.

**Cause.** Only the source claimed again, and only for the rows in view.

**Fix.** The source also reads its conflicts and deleted rows. Every other device adds what it has seen and the source may not have: new files in later writes, and copies and moves in earlier ones.
A write that may have lost claims only a file that has no other claim.

**Test.** `a_restore_keeps_the_files_of_deleted_rows_of_conflicts_and_of_voided_rows`.

**Cost.** After a resume, each device checks the files that it has seen copied or moved. Any member with its reference, and not only the source, can claim a file that has lost all its claims, for an audience that its uploader has been in.

**The leak.** Ben names a photo in his circle, and copies it into the store by a write that loses. The backup has the photo and no claim. After the restore, the store's members could fetch it, since they could not tell his copy from a first write.

The author can tell, so in format 8 her part lists those of her files that are not new. A reader notes each reference with its write's verdict, and a copy that has lost is no ground for a claim.
The part lists the copies and not the new files, so that a first write spends no bytes, and one of format 7 keeps its photo. A copied file costs 40 bytes.
`a_restore_shares_no_file_with_an_audience_in_which_its_uploaders_copy_had_lost` shows it. Two other ways were weighed:

- To claim nothing for a lost write brings back the loss of a conflict's new photo, which is worse.
- To wait for the circle's claim fails if none of its members returns, and a relay cannot know that there is one to wait for.

A source that has the conflict from a checkpoint has not seen the part, so it claims nothing. It only has the relay keep the file, and any device that did read the write makes the claim.
`a_restore_shares_no_file_of_a_lost_copy_that_its_source_has_from_a_checkpoint` shows it. To carry the list in the conflict's record would have changed the digest and the checkpoints.
