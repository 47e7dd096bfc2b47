# files-16: a restore made an author erase a draft's photo

Status: fixed.

**Found by** independent testing of files.

**How it showed.** A photo that no row named yet was erased after a restore, and the relay deleted its copy.

**Cause.** A check released any file that was past the retention.

**Fix.** Releasing needs a relay's word that the file is claimed, whole and read back. [The design](../files-that-last.md) has the rule.

**Test.** `a_file_that_no_row_names_yet_goes_only_if_it_is_discarded`.

**Cost.** None.
