# admitted-13: one damaged bit in an encrypted folder cost every unsent write

Status: fixed.

**How it showed.** With one bit changed in the last commit, every command failed as `DatabaseDamaged`, although the earlier commits were whole. A copy
that `tar` made during a commit was refused in the same way. A hard link to the file became unreadable at the next merge.

**Cause.** The end of the file has no parity yet. The file is rightly refused, since going on would drop commits silently, and nothing else read it.

**Fix.** `Device::salvage` cuts the file back to its last whole commit. `doctor` calls it if the device cannot be read, and reports that. The other SDKs have it as the option `salvage`, which Node's and Kotlin's tests use. A damaged
saved map costs no commit. What is cut off is first kept in `circlestore.db.pages-lost-OFFSET`, which a later merge makes unreadable. The device goes
on as a restored backup does.

A file that has a hard link elsewhere is no longer overwritten by a merge or a change of key.

**Test.** `a_salvage_gives_back_every_commit_before_the_damage`, in `crates/circlestore-pages/tests/pages/decay.rs`, damages or cuts a file at every
seventh byte. `doctor_salvages_the_whole_commits_of_a_damaged_encrypted_folder` and `a_backup_that_is_made_of_hard_links_outlasts_a_change_of_key` are
in `crates/circlestore-cli/tests/end_to_end/disks.rs`.

**Cost.** No format changes. A purge does not reach a hard link, as it reaches no other copy.

**What is left.** [One damaged block is now rebuilt](K25-damage-to-a-folder.md). With more, commits after a damaged one are differences from it, and are lost with it. A block that the disk cannot read at all must first be
copied around.

**Attacked.** `doctor` was killed at 20 points and run again, and a commit that had already been sent was destroyed. No earlier commit was lost, and none applied twice. The error's advice was to join again, and now names `doctor` first.

The option `salvage` was tried on an open device, with a wrong key, and after some 60 changed bits among commits that had been sent. None of those was lost or applied twice.
It cut a folder that could be read whole: [sdkhunt-5](sdkhunt-5-salvage-of-a-readable-folder.md). A write within a moment of the commits that were cut off can get one of their keys, and loses as `DuplicateKey`.
