# lastcopy-3: a removed member gives back the half of her move that deletes the row

Status: fixed.

**How it showed.** Cleo moves a row from the store to a circle, and a restore loses that before any admin has read it. She is removed from the circle. Her device gave back the store's part, which deleted the row.
It [handed over](bug-keys-7-a-removed-members-lost-writes.md) the circle's part, but the members did not list that, since no admin had witnessed it. The row was on no device, which breaks P81.

**Cause.** Her device gave back one part of a move although it could never give back the other.

**Fix.** It gives the store's part back as withdrawn (`is_a_stranded_move`, in `sync/restart/halves.rs`). The row stays in the store, and her move ends as `lost`.

**Test.** `a_moved_row_is_kept_although_no_admin_had_read_the_move`, in `attacks/restart_handovers.rs`. It failed without the fix. It also has a member who holds the whole move return before her, and after her.

**Cost.** Her device cannot tell whether a member has the whole move. If one has, and returns after her, the move now loses where it used to come back. The row is then in the store again, as it was in the backup.

**Limits.** These were read, and not staged. They belong to keys-7. A manager who restates the circle's rows afterwards can bring the row into the circle as well.
A device that has erased the circle before it gives back its writes no longer knows where the move went, and gives back the store's part as before. That takes a removal while it is catching up with the restored log.
