# lastcopy-8: a removed member keeps a moved row that the circle has got back

Status: fixed by [resuming](../resume.md), within limit A. A device lists what the log lacks, and hands nothing over. `attacks/restored_histories.rs` tests it. The rest of this page is about restarts, which are deleted.

**How it showed.** An attack on [lastcopy-5](lastcopy-5-another-device-deletes-the-moved-row.md). Ben writes a row in the store, and Cleo moves it to a circle. A restore loses the move, Ben gives it back, and she is removed.
Her device listed the whole row, although it was now the circle's. That breaks P51, by which a rejected move keeps only keys ([final-1](final-1-a-removed-member-keeps-copied-rows.md)).

**Cause.** Her device listed the row whether or not the move had come back.

**Fix.** It is not shown the circle's part, but it sees that the write which gives back the store's part has a second one. If a member of the circle has signed that write, it lists nothing (`note_back_whole`, in `sync/restart/own_writes.rs`).
Another restore makes it forget that.

**Tests.** In `attacks/restart_handovers.rs`. `a_removed_members_move_comes_back_whole_if_a_member_has_it` used to want the row in her list when Ben returns first, and passed. It now wants none there.
See also `a_removed_member_lists_no_moved_row_that_a_manager_has_given_back_before_removing_her` and `a_moved_row_is_kept_although_a_second_restore_loses_the_move_that_had_come_back`.

**Cost.** One more record in the device's folder, of at most 1,024 ids, until it forgets the restore. Nothing that is sent changes.
A dishonest member can give back the store's part with a false second one, and the row is then listed nowhere. She could also have deleted it.

**Still open.** If the store's part comes back alone, or the move is restated, her device cannot tell whether any member has the row. It then lists the row, since to erase it would bring back lastcopy-5.
She keeps only what the store had shown to every user. P51 and the pages that make it now say so. No fix was tried for this part.
`a_removed_member_keeps_no_moved_row_that_a_member_gives_back_after_her` shows it, and is expected to fail.

**The changed test was checked** by someone who had not written the change, and is stricter. It still compares her whole list, and wants it empty only where Ben has given the move back whole before she returns.
There it also wants the row in his tables, with his edit, so no last copy is given up. It has gained the cases of a mover who is an admin, and a look at her own tables.

**Attacked.** By the same person, by reading only, and nothing broke. The note counts only if its giver is in the circle when she is purged, so a giver who has been removed leaves her the list. Each further restore clears the note.
A note that has dropped out of the 1,024 also leaves her the list. If the circle's part comes back and loses there, the row is in that circle's conflicts.
