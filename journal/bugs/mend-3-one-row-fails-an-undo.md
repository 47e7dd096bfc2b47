# mend-3: one row that is too large made a whole undo fail

Status: fixed in format 7. An undo names a row and does not carry it, so a value of any length comes back ([undoing](../undoing.md)). A row of over 56 MiB is not kept, and after the retention a restore cannot bring back a parent with a value of over 2 MiB. The rest of this page is from before that.

**How it showed.** A migration had doubled a value to 3 MB. After a delete of that row and others, `undo` failed as `WriteTooLarge`, and brought nothing back. With a row of over 48 MiB as JSON it failed as `CheckFailed`.

**Cause.** A large row comes back by an insert and updates, but a value must still fit in one write. Only a migration can make one that does not.

**Fix.** An undo leaves such a row out, with the rows that need it, and counts them in `left` (`is_too_large` in `capture/deferring.rs`).

**Test.** `a_row_that_is_too_large_to_come_back_keeps_no_other_from_it`, in `crates/circlestore-rows/tests/fold/large_rows.rs`.

**No migration makes such a row in a store's table.** A new migration loses as `CheckFailed` if it leaves a row too large that was not so before (`MigrationBound` in `fold/row_size.rs`). It then changes nothing.
Only its result counts, so it may have longer values on the way. `a_migration_loses_if_it_makes_a_store_row_that_no_undo_could_bring_back` fails without that, and the two tests after it hold the bound's edges.

**Still open.** Such a row can still come from a migration of a table with an audience column, from the conversion of a late write, or from a migration that lacks the new mark. It stays deleted, as two expected failures show. Its content is in `circlestore_deletions` for the retention. A restore that needs it as a parent still fails whole.

**What was tried.** A new kind of write appended a piece to the stored value, if that still had the hash which its author had read. By itself it brought back a value of 3.2 MB, and the expected failure passed.
But every reader sees the value cut short until the last piece. If a migration converted the column first, or someone edited it meanwhile, the other pieces lost. The row then kept 0.4 or 0.8 MB for good, with no conflict to show it.
That is worse than a row which stays deleted and is counted in `left`, so it was taken out.

The pieces would have to wait outside the row, in state that digests and checkpoints cover, until one write joins them. That has not been built.
Keeping each such deleted row as a conflict would let a restore name it, but a delete would then no longer erase it.

The bound was also put into conversions, which circles' rows and late writes go through. But no circle can make a migration lose. So a circle's row with 1.6 MB was set aside as soon as a migration doubled that, and a restore failed as `CannotRestore`.
That takes a row away for certain, to spare it an undo that might never be wanted. It was taken out.

An undo cannot name the record of the delete in place of the value. No digest covers those records, and devices prune them at different times, so readers would reach different verdicts.

**Cost.** New migrations have a fourth mark in their salt, which makes draft 603. Older ones replay as before. A migration that lengthens values must now leave the longest ones alone, and so must one that copies a row which is too large already to a new table.

**Attacked.** A row of 77 MB as JSON was deleted, and a checkpoint was then to carry its record. That failed, which is [mend-6](mend-6-a-deleted-row-stops-checkpoints.md).
A delete of a parent with a value of 3 MB and of a small one was undone, where both had rows in one circle. The small parent came back. Its row stayed in the conflicts with the other's, since a write's conflicts
are restored together, and `left` counted all three.

The bound on migrations was staged with a member's value that only just fits in a write. It failed in both directions, which is [large-1](large-1-a-nearly-full-value-and-migrations.md).
A table that a migration makes and drops again may have longer values. The rest was only read. The verdict depends on the store's rows alone, and a migration with an older mark is not measured.
A member who fills a row to exactly 48 MiB as JSON makes a migration lose that adds text to that row, until the admin leaves it out or changes it. No row stops a migration that does not touch it.
The two older tests that now make their rows under the old mark run the same statements, and assert the same.
