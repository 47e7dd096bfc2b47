# lastcopy-1: a user who is out of a circle gets a new write into its members' voided list

Status: fixed by [resuming](../resume.md). Nothing is given back, restated, corrected or handed over any more. The rest of this page is about restarts, which are deleted.

**How it showed.** An attack on the [handover](keys-7-a-removed-members-lost-writes.md). The store has been restarted once. Mallory, who was never in the circle, signs a write to the store and to the circle, under a key of her own.
She gives its store part back herself, which an author may do after any restart. A later restore loses that, and the admin gives it back. Mallory then has the write handed over, with her key wrapped for a member.
That member's device listed her changes as lost ones, to be entered again. No row changed.

**Cause.** A member lists the write of an author who may not write if an admin has given back its store part. But the admin sees no circle's part, and may herself have read the write only as one that was given back.

**Fix.** Such a write counts only if the circle's roster shows that its author is or was a member (`is_genuine`, in `sync/restart/handover.rs`).

**Tests.** In `attacks/restart_handovers.rs`. `an_admins_witness_does_not_list_the_write_of_a_user_who_was_never_in_the_circle` failed without the fix.

**Cost.** A row that a removed member had moved out of the store is not listed if a snapshot has forgotten her by the time of the handover. That takes longer than the retention.

**What is left.** A former member can still do this, and by the same rule a read-only one. `nor_one_that_a_former_member_has_signed_since_her_removal` is expected to fail.
She needs an earlier restart or a dishonest relay, and then a restore that loses her entry. Two ways to narrow that were weighed and not built:

- The admin could say that she had read the write first-hand. That needs another kind of body and a mark on each kept entry, and a dishonest relay could still show her such a write.
- Only a removal from after the restart could count. A moved row would then be lost if its mover was removed between the restore and the restart.

**Attacked.** By someone who had not written the fix. The outsider's forgery stays unlisted, and no other way in was found by reading `is_genuine`.

One way to close the rest was built and taken out: no admin's witness counts, and [the mover's own device](lastcopy-5-another-device-deletes-the-moved-row.md) lists a moved row. The former member's forgery was then not listed.
But a moved row was lost if its mover was out and never returned, and only another removed member had the move. That is worse than a false line in a list.
`an_admins_witness_keeps_a_moved_row_although_its_mover_never_returns` failed with it.
