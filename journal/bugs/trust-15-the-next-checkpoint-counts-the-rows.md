# trust-15: the time of a circle's next checkpoint told a relay how many rows a migration had left

Status: fixed.

**How it showed.** An admin's migration deleted the notes that had some secret. The circle's checkpoint was [padded](migrations-8-checkpoint-sizes-show-a-bit.md), and showed nothing.
But the next full one came after 29 writes if one of 30 notes was secret, and after 23 if seven were. A relay counts the writes, so it learned the exact number.

**Cause.** A full checkpoint is due once the writes since the last one weigh as much as that had rows.

**Fix.** A padded full checkpoint states its number of rows rounded up to a power of two (`Export::rows`). All members go by that number.

**Test.** `the_time_of_a_circles_next_full_checkpoint_does_not_count_the_rows_that_a_migration_has_left`, in `attacks/checkpoints.rs`, fails without the fix.

**Cost.** Such a circle's full checkpoints can be up to twice as far apart. The power of two still shows, as that of its size does.

**Attacked.** Only by reading. A delta checkpoint's number of rows is not rounded, but the schedule goes only by a full one's.
