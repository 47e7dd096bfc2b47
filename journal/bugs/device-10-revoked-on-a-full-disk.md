# device-10: a follower that was revoked on a full disk kept its rows

Status: fixed.

**How it showed.** The commit that takes in the revocation failed. The follower stopped for good, with all its rows and keys.

**Cause.** The syncer reported `Revoked` from memory, although that had not reached the disk.

**Fix.** It says `Revoked` only while its memory agrees with the disk, so it connects again. A native follower also goes on until the purge is done.

**Test.** `a_follower_whose_disk_is_full_when_it_is_revoked_purges_once_there_is_room`, in `crates/circlestore-cli/tests/end_to_end/failing_calls.rs`.

**Cost.** A revoked follower ends later if a reader or the disk holds up its purge.

**Attacked.** The same runs took in a revocation or a removal. The next sync purged the rows, and no text stayed in the plain files. A follower was not run on the failing disk.
