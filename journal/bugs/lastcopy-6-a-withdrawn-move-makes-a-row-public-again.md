# lastcopy-6: a removed member's device withdraws a move that a member has

Status: fixed.

**How it showed.** An attack on the first fix of [lastcopy-3](lastcopy-3-half-of-a-removed-members-move.md). Cleo moves a row from the store to a circle, and Ben edits it there. A restore loses both, and she is removed.
If her device returned first, the row stayed in the store for every user to read, and his edit became a conflict. If he restated the circle's rows, before or after her, the row was in both places.
If she had edited it and moved it back, the store kept the value from before her edit. Each breaks P81.

**Cause.** Her device withdrew the move, and could not know whether anyone had its other half.

**Fix.** That rule is gone. [lastcopy-5](lastcopy-5-another-device-deletes-the-moved-row.md) keeps the row without it.

**Test.** `a_removed_members_move_comes_back_whole_if_a_member_has_it`, in `attacks/restart_handovers.rs`. It failed without the fix.

**Cost.** If no other device had read the move, the row is now in her list, and not in the store.

**Attacked.** By someone who had not written the fix. Staged: a mover who is an admin, in both orders, and a manager who gives the move back before he removes her. The move applied each time, and the row was not in the store.
