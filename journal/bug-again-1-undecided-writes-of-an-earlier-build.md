# again-1: a folder's undecided writes could not be read after an upgrade

Status: fixed.

**How it showed.** By reading the fix of [tools-1](bug-tools-1-a-repeated-undo-brings-a-row-back-again.md). A folder keeps how to take each undecided write off the tables again. That record, as every earlier build had written it, no longer decoded. No release had the bug.

**Cause.** The fix added a field to `Merged`, which is part of that record. Its encoding has no optional fields.

**Fix.** The field is gone. The fold asks the part itself whether it belongs to an undo.

**Test.** `what_format_5_kept_of_an_undecided_write_can_still_be_read`, in `rows/tests/fold/undeleting.rs`, failed without the fix.

**Cost.** None.
