# relook-7: a `--leave-mirror` from before the upgrade stops the relay

Status: fixed.

**Found by** independent testing of upgrades.

**How it showed.** A relay that had left a mirror under version 7, and still had the flag, failed as `MirrorMismatch`.

**Cause.** A folder may leave only a mirror of which it has a record, and version 7 kept none.

**Fix.** The conversion of a folder that has been used records that it may have left any mirror. A new folder, which is what the check is for, gets no such record.

**Test.** `an_old_relay_that_still_has_the_flag_with_which_it_left_a_mirror_starts`.

**Cost.** On a converted folder, the flag is ignored if it names no present mirror, as in version 7.
