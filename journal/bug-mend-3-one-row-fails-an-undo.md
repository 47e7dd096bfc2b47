# mend-3: one row that is too large made a whole undo fail

Status: partly fixed.

**How it showed.** A migration had doubled a value to 3 MB. After a delete of that row and others, `undo` failed as `WriteTooLarge`, and brought nothing back. With a row of over 48 MiB as JSON it failed as `CheckFailed`.

**Cause.** A large row comes back by an insert and updates, but a value must still fit in one write. Only a migration can make one that does not.

**Fix.** An undo leaves such a row out, with the rows that need it, and counts them in `left` (`is_too_large` in `capture/deferring.rs`).

**Test.** `a_row_that_is_too_large_to_come_back_keeps_no_other_from_it`, in `crates/circlestore-rows/tests/fold/large_rows.rs`.

**Still open.** The row itself stays deleted, and the test after that one shows it. Its content is in `circlestore_deletions` for the retention. A restore that needs it as a parent still fails whole.
To bring it back, a write would have to carry a piece of a value. That needs a new kind of change, with rules for conflicts and for migrations that come between the pieces. None was built.

**Cost.** None.
