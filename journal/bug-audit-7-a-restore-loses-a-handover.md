# audit-7: a restore can lose a circle that was handed over to someone who had not synced

Status: open.

**How it shows.** After the backup, Ann adds Bea to a circle and leaves it, or has her devices replaced. Bea does not sync before the relay is lost. The restart brings both changes back, and Bea shows `BadKey` for good, although the backup has the circle's sealed rows.

**Cause.** Bea's copy of the key was only in the lost part. An admin has no key to give, and Ann's device erased its own when it left.

**What was tried.** [audit-3](bug-audit-3-an-add-comes-back-without-keys.md) has whoever still holds the key pass it on, and keeps her in until then. That covers a leave after the restart, and not one that was lost too.
For that, a device would have to keep the wraps that it has sent after it has erased the circle, and give them back to a roster that it can no longer read. That was not built. It would not help where the device was replaced.

**Test.** `a_circle_outlasts_a_restore_that_loses_its_handover_to_a_member_who_had_not_synced`, in `attacks/last_copies.rs`, is expected to fail.
