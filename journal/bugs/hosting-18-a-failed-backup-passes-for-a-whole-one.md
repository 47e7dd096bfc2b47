# hosting-18: an unfinished backup passed for a finished one, or for a relay's own folder

Status: fixed. Found by independent testing of hosting many stores.

**How it showed.** A relay on a copy of it took writes at once. After `backup --store` into it, a restore succeeded with one of two stores.

**Cause.** The folder was marked as a copy only after success, and any success removed `unfinished`.

**Fix.** It is marked first. `unfinished` says what was asked for, and only a run that covers that removes it. The backup also lists its stores before it copies any.

**Test.** `a_backup_that_failed_passes_neither_for_a_relays_folder_nor_for_a_finished_one` and `a_backup_that_has_lost_any_part_is_restored_whole_or_fails_by_name`.

**Cost.** One more file in a backup.
