# files-9: a dropped column's photos stayed

Status: fixed.

**Found by** independent testing of files.

**How it showed.** After `DROP COLUMN`, `file list` still printed the dropped reference, and the photo opened.

**Cause.** A drop left the files' tables alone.

**Fix.** A drop erases each file that no remaining row names. An author keeps the sealed chunks for the retention, without the key. [The design](../files-that-last.md) has the rule.

**Test.** `a_dropped_columns_files_go_with_it_and_others_stay`.

**Cost.** On a device with files, a drop reads all rows once.
