# records-3: a record expired while an undecided write hid its conflict

Status: fixed.

**How it showed.** The retention passed while a dismissal was undecided, and that dismissal was then taken off. A restore brought back a row that had been deleted since. With a very large parent, it failed as `ParentMissing`.

**Cause.** Those records are renewed while a conflict needs them, and the undecided write had taken the conflict out of the table.

**Fix.** Undecided restores and dismissals are taken off before records are renewed (`state/renewals.rs`). Their footprints have one more access, by which they are found.

**Tests.** The two tests in `crates/circlestore-rows/tests/fold/undeleting.rs` whose names end in `beneath_a_dismissal_that_loses` failed without the fix.

**Cost.** Those writes are applied again whenever a record expires. One that an older program has queued is found only once it has been applied again.

**Attacked.** Only by reading, which found nothing.
