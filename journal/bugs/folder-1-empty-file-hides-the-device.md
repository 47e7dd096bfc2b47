# folder-1: an empty `circlestore.db` hid the device

Status: fixed.

**How it showed.** After a large load the database is `circlestore.db.1`. A look at `circlestore.db` with `sqlite3` created that file. Every command
then said `NotJoined`, and a `join` deleted the real database. A backup that was copied into a folder without emptying it deleted the newer database
too.

**Cause.** The lowest file without a mark of replacement counted as the one in use, and every higher one as a leftover staging copy.

**Fix.** `storage/in_use.rs` has the rule. A file that holds no device is passed over, and so is an empty page file. A database records that it has a
copy before one is made, and that it has none once that is gone. A higher file that holds a device and is not that copy is never deleted: the folder
is refused as `DatabaseDamaged`, with both names, since only its owner knows which is wanted. A staging copy whose original has gone is refused too.

**Test.** `a_file_that_another_program_makes_does_not_hide_the_device` and
`a_backup_that_is_copied_beside_a_newer_database_is_refused_and_nothing_is_deleted`, in `crates/circlestore-cli/tests/end_to_end/folders.rs`, and
`a_staging_copy_never_stands_in_for_a_database_that_is_gone`, in `crates/circlestore/tests/catch_up/large_loads.rs`.

**Cost.** Folder format 6 has one more record in `circlestore__meta`. A folder of format 5 gets it at its first sync, and until then takes the next
number for its own copy.

**A backup of the other kind.** A page file that was copied into a plain folder took its place, and the plain files were wiped as the leftovers of a
change of key. Such a change now leaves a marker file while the folder has both kinds, and without that two devices are refused here too. So is a folder
in which an older version's change of key was cut short. The test is `an_encrypted_backup_that_is_copied_into_a_plain_folder_wipes_nothing`.

**Attacked.** A backup from the middle of a load was copied beside the newer database, which was lost: see [apps-3](apps-3-backup-from-during-a-load.md).
