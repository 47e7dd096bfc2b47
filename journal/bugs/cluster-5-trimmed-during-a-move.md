# A cluster trimmed a store that was still being moved to it

Status: fixed.

**How it showed.** After the documented move with an early copy, the first new device stopped the store as damaged. A slow restore stopped it too.

**Cause.** The destination's relays opened and trimmed every store that they found. The copy then replaced their trim points by the source's lower ones.

**Fix.** Before its first change, a copy puts a mark into the destination's trim points. Relays do not open a store whose first copy has not finished, and it cannot be copied on (`CopyIncomplete`).
They do not trim a copied store until its log is longer than the original's was. A copy refuses to lower trim points (`LogsDiffer`).

**Tests.** `a_relay_leaves_a_store_alone_until_its_restore_has_finished`, `an_early_copy_is_not_trimmed_until_the_store_has_moved_and_been_written_to` and `a_copy_does_not_lower_the_trim_points_of_its_destination`. All failed before.

**Cost.** A restored store does not age until its next write. The mark is filed as a hold on a circle that does not exist, so relays of version 5 can read the trim points. They do not obey it.

**Attacked.** Eight trimmed stores were moved to a cluster whose relay ran with a retention of 2 s, with and without an early copy, and with and without a device that was already dialling it. Each `restore` and `move` was killed about 30 times, at ever later moments, and run again. Three runs failed with `CopyFailed`, and worked when repeated. No store stopped, and a new device read every row.
