# promises-4: a restore was applied, and its row was not there

Status: partly fixed.

**How it showed.** An undecided write showed a row that equalled one that was set aside. The restore passed over that row and took the conflict away, and then the earlier write lost.

**Cause.** A row that was passed over made the restore depend on nothing.

**Fix.** The restore now names the undecided write that inserted the row, and loses with it as `DependsOnLostWrite`. The conflict stays.

**Test.** `a_restore_depends_on_the_undecided_write_that_shows_its_row` in `crates/circlestore-rows/tests/fold/kept_writes.rs`.

**Cost.** None.

**Attacked, and what is left.** An undecided update can make the row equal to the one that was set aside. The restore then depends only on the write that inserted the row, and applies although the update loses. It should depend on every undecided write to the row (`capture/restore.rs`), which has not been tried. `a_restore_does_not_apply_by_way_of_an_update_that_loses`, in `end_to_end/undecided_restores.rs`, is expected to fail.
