# lastcopy-3: a removed member gives back the half of her move that deletes the row

Status: fixed.

**How it showed.** Cleo moves a row from the store to a circle, and a restore loses that before any admin has read it. She is removed from the circle. Her device gave back the store's part, which deleted the row.
It [handed over](keys-7-a-removed-members-lost-writes.md) the circle's part, but the members did not list that, since no admin had witnessed it. The row was on no device, which breaks P81.

**Cause.** Her device gave back one part of a move although it could never give back the other.

**First fix, since undone.** Her device gave the store's part back as withdrawn, so that the row stayed in the store.

**Fix.** That of [lastcopy-5](lastcopy-5-another-device-deletes-the-moved-row.md): her device lists the row.

**Test.** `a_moved_row_is_kept_although_no_admin_had_read_the_move`, in `attacks/restart_handovers.rs`. It used to want the row in the store. It now wants exactly one copy, there or in her list.
Its cases in which a member has the move are now in `a_removed_members_move_comes_back_whole_if_a_member_has_it`, which wants the move to apply in either order.

**Attacked.** The first fix, by someone who had not written it. That found lastcopy-5 and [lastcopy-6](lastcopy-6-a-withdrawn-move-makes-a-row-public-again.md).
Also staged: a later private edit by a manager and by a member, which became a conflict of the circle and never reached the store; a mover who is made read-only, whose device lists the row; and a second restore.

**The changed test was checked** by someone who had not written the change. The pair was not as strict as the old test.

- It had dropped the cases in which the mover is an admin and a member has the move, and those in which that member removes her. It no longer looked at her own rows, nor at her move's outcome when nobody else has it. All of these are back, and pass.
- It accepts a copy in her list, where the old test wanted the row in a member's tables. That is weaker, and a list is not what P81 promises. The old demand is now `a_member_has_a_moved_row_although_only_its_removed_mover_had_read_the_move`, which is expected to fail as part of [keys-7](keys-7-a-removed-members-lost-writes.md).

It is stricter where a member returns after her: the old test wanted an applied move to end as `lost`, which was lastcopy-6.
