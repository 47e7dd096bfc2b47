# restore-5: old files that are put back over a relay's folder are served

Status: fixed.

**Found by** independent testing of backups and restores.

**How it showed.** A removed member read a new note. The same happened on a backup of version 6 (restore-12). A copy under a lagging mirror let two claims on one key apply (restore-14).

**Cause.** Overwriting kept the time at which the marker was created. A missing marker was trusted, and a mirror excused any copy.

**Fix.** The marker's name holds its own time of creation and the last commit, so it is left ahead of older files. A folder with no valid marker is a copy, also under a mirror. The first plan was to stop every folder of version 6 too, but each upgrade would then need an operator. There, only the stores that have taken nothing since `backup` copied them are stopped.

**Test.** `older_files_that_are_put_back_over_a_relays_folder_stop_its_stores_and_a_crash_does_not`, `an_old_backup_that_is_used_as_a_relays_folder_takes_no_write` and `a_copy_of_a_folder_whose_mirror_lagged_takes_no_write`.

**Cost.** One unsynced rename for each commit. A disk snapshot, a backup of version 5, and a plain copy of a folder of version 6, still go unnoticed: they equal the original after a crash.
