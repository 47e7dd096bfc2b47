# lastcopy-5: another device gives back the half of a removed member's move that deletes the row

Status: fixed.

**How it showed.** An attack on [lastcopy-3](lastcopy-3-half-of-a-removed-members-move.md). Cleo moves a row from the store to a circle, a restore loses that, and she is removed. No other member had read the move.
A user outside the circle had, and gave back the store's part before she returned. The row was then on no device, which breaks P81. The same happened if the admin restated the store's rows.

**Cause.** Her device could withdraw the move only if it came first. The members list the other half only if an admin has given back the store's.

**Fix.** As her device erases the circle, it lists the rows that she had moved there from the store (`may_be_the_last_copy`, in `sync/restart/own_writes.rs`).
It does not if the move has lost, or if an admin has witnessed it, so that the members will list it.

**Tests.** In `attacks/restart_handovers.rs`. `a_moved_row_is_kept_although_an_outsider_has_taken_it_out_of_the_store_again` failed without the fix.
`a_removed_member_lists_no_row_that_has_stayed_in_the_store_or_that_came_from_the_circle` holds the other side.

**Cost.** She keeps those rows as they were in the store, where every user could read them, until the app dismisses them. She does so even if a member gives the move back after her ([lastcopy-8](lastcopy-8-a-removed-member-keeps-a-moved-row.md)).
She keeps no row that only the circle had, and no later edit of another member's.

**Limits.** These belong to [keys-7](keys-7-a-removed-members-lost-writes.md), and were only read. The row is in a list, and a member must enter it again.
A move is not listed if it also changes the key of one of the circle's own rows, since nothing tells that row from the moved ones.

**Attacked.** By someone who had not written the fix. That found [lastcopy-8](lastcopy-8-a-removed-member-keeps-a-moved-row.md). These were staged, and held:

- she lists nothing without a restore, after a restart alone, or if the backup has the move (`a_removed_member_lists_no_moved_row_if_no_restore_has_lost_the_move`);
- she lists no row of the circle's that refers to the moved one (`a_removed_member_lists_no_row_of_the_circle_that_refers_to_one_that_she_had_moved`);
- she lists no row of the circle's that she had moved to the store and back, if those moves lost (`a_removed_member_lists_no_row_of_the_circle_that_she_had_failed_to_move_through_the_store`).

Only read: if both of those moves had applied, she lists the row, although it was first written in the circle. Every user was sent it in between.
