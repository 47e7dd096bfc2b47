# operator-11: after `move`, backups of the retired folder went on succeeding

Status: fixed. Found by independent testing of the operator's tools.

**How it showed.** They lacked every later write.

**Cause.** Only the scratch copy was checked for the file `retired`.

**Fix.** The original is.

**Test.** `moving_a_backup_stops_its_stores_and_a_retired_folder_is_not_backed_up`.

**Cost.** None. A folder whose mirror another relay has taken is still backed up.
