# audit-7: a restore lost a circle that had been handed over to someone who had not synced

Status: fixed.

**How it showed.** After the backup, Ann added Bea to a circle. She then left it, or was removed or replaced, or lost her phone. Bea did not sync before the relay was lost. The restart brought the add back, and Bea showed `BadKey` for good, although the backup had the circle's sealed rows.

**Cause.** Bea's copy of the key was only in the lost part. An admin has no key to give, and Ann's device had erased its own, or was gone.

**Fix.** With each add or confirmation, a relay sends admins' devices the new member's wraps, which only she can open (`protocol/src/spare_wraps.rs`). They keep them, and give them back with the add.
The wrap's own epoch may have been lost too, so it carries the links that lead back to earlier keys. Bea takes only those that fit the restored roster's commitments.

Having Ann keep what she had sent would not help where her device is gone. Neither would holding her leave back until she had passed the key on.

**Tests.** In `attacks/restored_members.rs`: `a_circle_outlasts_a_restore_that_loses_its_handover_to_a_member_who_had_not_synced` and `a_handover_that_has_come_back_outlasts_a_second_restore`.

**Cost.** Version 6 has a longer kind of wrap. No entry and no verdict changes. An admin's device keeps up to 512 of them, of about 100 bytes and 60 more for each link, and a relay makes up to 128 small reads when such a device catches up.
A wrap now also outlasts its device's revocation on admins' devices. An admin who gets that device's seed can open it, and read the names that the circle had then. For rows she also needs the sealed writes, and a relay that hands those over could keep the wrap too.
The bounds are among [the limits](../../docs/operating/restoring.md#limits). What Ann wrote after the backup is lost if no member had read it, like any write that nobody has.

**Attacked.** Staged: an admin is sent no spare for a link, a paper key or her own replacement code, and none of those opens the one that she has (`an_admin_is_sent_no_spare_wrap_that_a_code_opens`).
Only read: invites, passes, copies, and a relay's help, which adds nothing since it has every wrap. The links in a spare are in the roster that admins have anyway.
The one gain that was found is that with a revoked device's seed, above. The security pages now say so.
