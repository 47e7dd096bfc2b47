# manual-7: after the upgrade, a cluster whose storage for files was replaced saves no file

Status: fixed.

**Found by** independent testing of the operator's manual.

**How it showed.** Every new file stayed `pending`.

**Cause.** The cluster took the identity that most rows name, which was the lost storage's. And a row of another identity never counted as lost, so each check of its file failed.

**Fix.** It takes the storage's own identity if any row names that. An object that the cluster's storage lacks is lost, whichever identity its row has.

**Test.** `a_storage_for_files_is_kept_although_most_rows_name_an_earlier_one`.

**Cost.** None.
