# operator-2: `move` served a backup with no stop

Status: fixed. Found by independent testing of the operator's tools.

**How it showed.** A member who had been removed after the backup read a new note.

**Cause.** `move` never asked whether its folder was a copy.

**Fix.** It stops the stores that a relay on that folder would, unless given `--nothing-lost`, and checks a backup's list as `restore` does.

**Test.** `moving_a_backup_stops_its_stores_and_a_retired_folder_is_not_backed_up`.

**Cost.** A folder that was copied to another machine for the move needs the flag.
