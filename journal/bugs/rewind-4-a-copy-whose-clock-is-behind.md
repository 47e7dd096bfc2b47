# rewind-4: half of a copy's write applied if its clock was behind

Status: fixed.

**How it showed.** It was staged in an attack on [ops-2](ops-2-a-backups-write-passes-for-its-originals.md). A device was restored from its backup with a clock that was a day behind, and made a spanning write. Its original's write of that number came back in restated rows.
The copy sent only the circle's part of its own.

**Cause.** It took the number for another's only if the log's time was older than its write.

**Fix.** It also does if the log's time is that of none of its own writes (`displaced::is_anothers_number`).

**Test.** `nor_is_it_if_the_backups_clock_is_behind`, in `crates/circlestore/tests/attacks/restored_copies.rs`, failed without the fix.

**Cost.** From reading the code, a write that was queued when the copy was made, and that is restated with a later one of the original's, no longer ends with `NoVerdict` on the copy. It ends as `unknown`, and the copy sends no part of it that is missing.

**Attacked.** Staged: the clock of a device that was never copied is set back twice, and its writes without receipts are restated. Each counts once, and none is blamed on a copy (`a_device_that_was_never_copied_is_not_taken_for_a_copy_because_its_clock_was_set_back`).
