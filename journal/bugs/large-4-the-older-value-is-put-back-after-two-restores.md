# large-4: after a second restore, the older value is put back

Status: fixed by [resuming](../resume.md). Nothing is given back, restated, corrected or handed over any more. `attacks/restored_histories.rs` tests it. The rest of this page is about restarts, which are deleted.

**How it showed.** Two lost writes had changed places, and a device had put the newer value back. The relay was restored again, and this time the two came back in their first order.
A device that had read the second log then put the older value back. Even the device that had mended it did so. Both lost logs had ended with the newer value.

**Cause.** It came with the fix of [last-3](last-3-the-restarting-admins-write-comes-back-early.md). A device takes the order of the log that it last left for the first. The write that had mended that order is strict, so it lost when it came back, and was not looked at.

**Fix.** A write that put a value back, and had applied in the log that the device has left, counts whether or not it applies again (`plan` in `sync/restart/reordering.rs`).
And a device puts no value back at all if the part that it has lost had a restart, since the writes there may have changed places already (`note_rewind`).

**What remains.** The second backup can hold the first restart, and not the two writes. A device that had read those in the second log, and not the one that mended them, then still puts the older value back. That is the value which it had last shown.
Nothing tells it that this order was not the first: a write that is sent again looks like a new one. It cannot leave out every log that has had a restart, since no value would then be put back after any later restore.

**Tests.** `a_newer_value_stays_if_its_writes_change_places_again_after_a_second_restore` and `a_newer_value_stays_although_a_device_had_seen_only_the_older_one_between_two_restores`, in `attacks/restart_order.rs`, failed without the fix.
`a_newer_value_stays_if_its_writes_change_places_twice_behind_one_restart` has the later backup. `a_newer_value_stays_although_a_device_had_seen_only_the_older_one_behind_that_restart` is expected to fail.

**Cost.** If a restore loses an earlier restart, only a device that had not read that restart puts values back. No format and no verdict has changed.

**Attacked.** With the first rule alone, 435 generated histories with two restores from one backup left nine values wrong that were right with nothing put back. That led to the second rule.
With it two were left, in one history whose outcome varies from run to run, also with nothing put back. What remains was staged, and showed in none of 435 generated histories with a later backup.
[last-3](last-3-the-restarting-admins-write-comes-back-early.md) has the counts.
