# apps-3: a backup from the middle of a load took the newer database for its staging copy

Status: fixed.

**How it showed.** `circlestore.db` was backed up during a large load, and later copied back beside `circlestore.db.1`, which was in use by then. The next
sync replaced that file, with its unsent writes, and said nothing. A backup of folder format 5 has the same claim on the next number.

**Cause.** Such a backup truly says that the next number is its staging copy, and nothing said that the copy had since been switched in.

**Fix.** Before a replaced database is deleted, the next one gets an empty marker file, such as `circlestore.db.1-used`. A marked file is nobody's staging
copy, so the folder is refused as in [folder-1](folder-1-empty-file-hides-the-device.md). A page file holds both databases, and needs no marker.

**Test.** `a_backup_from_the_middle_of_a_load_does_not_take_the_newer_database_for_its_copy`, in `crates/circlestore/tests/catch_up/large_loads.rs`.

**Cost.** One more file in a plain folder after a large load. A folder whose last such load was made by version 5 has none.

**Attacked.** The newer database was deleted by hand, which leaves its marker beside the backup. The load ran again
(`a_backup_that_is_chosen_over_the_newer_database_loads_again`). By reading, the marker is deleted before the next copy starts.
