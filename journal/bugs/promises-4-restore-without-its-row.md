# promises-4: a restore was applied, and its row was not there

Status: fixed.

**How it showed.** An undecided insert or update showed a row that equalled one that was set aside. The restore passed over that row and took the conflict away, and then the earlier write lost.
The same happened to a lost update or delete that an undecided write had made again. And a restore or an undo nulled a reference for good because an undecided write had deleted its parent.

**Cause.** Both are worked out from the rows in view. What they passed over made them depend on nothing, or only on the write that had inserted the row.

**Fix.** They note what they take from the rows in view without sending it: a row or a value that is there already, a row that is gone already, a parent that is missing, a reference that is still NULL (`Assumptions` in `capture/dependencies.rs`).
They name every undecided write whose footprint has a change to one of those, and lose with it as `DependsOnLostWrite`. The conflict stays, and the call can be repeated.

**Tests.** `crates/circlestore/tests/attacks/undecided_restores.rs` has six that failed without the fix, and one in which a restore must outlive an unrelated loss. `a_restore_does_not_apply_by_way_of_an_update_that_loses`, in `end_to_end/undecided_restores.rs`, is the first case.

**Cost.** A restore or an undo that passes over something reads the footprints of the queued writes. No format changes.

**Attacked.** Some 250 pairs of a repair and a write that loses under it were compared with the repair alone. Five differed, all by one cause: [audit-6](audit-6-an-undo-with-nothing-to-write.md).
