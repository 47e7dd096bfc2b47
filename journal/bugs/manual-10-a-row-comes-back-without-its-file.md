# manual-10: after a restore, a deleted row, a conflict or a voided row loses its file

Status: partly fixed. The fix has brought a leak, which is open.

**Found by** independent testing of the operator's manual.

**How it showed.** The backup had the photos and lacked their claims. Readers got `FileNotUploaded`, and the relay then deleted them.

**Cause.** Only the source claimed again, and only for the rows in view.

**Fix.** The source also reads its conflicts and deleted rows. Every other device adds what it has seen and the source may not have: new files in later writes, and copies and moves in earlier ones.
A write that may have lost claims only a file that has no other claim.

**Test.** `a_restore_keeps_the_files_of_deleted_rows_of_conflicts_and_of_voided_rows`.

**Cost.** After a resume, each device checks the files that it has seen copied or moved. Any member with its reference, and not only the source, can claim a file that has lost all its claims, for an audience that its uploader has been in.
An honest device does so too if the uploader's own copy of the reference into that audience had lost, since it cannot tell that from a first write.

**The leak.** Ben names a photo in his circle, and copies it into the store by a write that loses. The backup has the photo and no claim. After the restore, the store's members can fetch it.
`a_restore_shares_no_file_with_an_audience_in_which_its_uploaders_copy_had_lost` is expected to fail. These ways were weighed, and none was built:

- To claim nothing for a lost write brings back the loss of a conflict's new photo, which is worse.
- To wait for the circle's claim fails if none of its members returns, and a relay cannot know that there is one to wait for.
- The author knows which of her write's files are new (`survives_loss`), and her part could say so. Readers would then claim only those for a write that lost. This should work, and needs a field in format 8's parts.
