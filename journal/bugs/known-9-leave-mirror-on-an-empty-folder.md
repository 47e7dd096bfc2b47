# known-9: `--leave-mirror` on an empty folder was ignored

Status: fixed. Found by independent testing of the known issues.

**How it showed.** The relay started with no store, and the manual then had the only copy deleted.

**Cause.** A folder that lacked that mirror counted as having left it.

**Fix.** A folder records each mirror that it leaves, and any other id is refused. The record is in the next mirror too, so a flag that is left over does not keep a relay from healing.

**Test.** `an_empty_folder_neither_leaves_a_mirror_nor_founds_one_beneath_a_mount_point`.

**Cost.** A flag that is left over from format 7 must be removed.
