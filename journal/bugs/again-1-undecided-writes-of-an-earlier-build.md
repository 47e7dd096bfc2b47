# again-1: a folder's undecided writes could not be read after an upgrade

Status: fixed.

**How it showed.** By reading the fix of [tools-1](tools-1-a-repeated-undo-brings-a-row-back-again.md). A folder keeps how to take each undecided write off the tables again. That record, as every earlier build had written it, no longer decoded. No release had the bug.

**Cause.** The fix added a field to `Merged`, which is part of that record. Its encoding has no optional fields.

**Fix.** The field is gone. The fold asks the part itself whether it belongs to an undo.

**Test.** `what_format_5_kept_of_an_undecided_write_can_still_be_read`, in `rows/tests/fold/undeleting.rs`, failed without the fix.

**Cost.** None.

**Attacked.** The list of formats did have `Merged`, so its test would have failed, but editing the list of an unreleased version satisfies that test. `each_type_of_the_previous_version_can_still_be_read`, in `protocol/tests/protocol/formats.rs`, now compares the source with version 5's lists. It fails with the field put back, even if `folder-6.txt` follows. It does not cover types that are new in version 6.

The program of 256507fc then made stores of formats 5 and 6, with a circle, merge rules, migrations that late writes had missed, conflicts, undos, a checkpoint, pending writes, an encrypted folder and unused codes. Some were left in the middle of a restart, and some were restored from that program's backup. The present program opened and drained each. All devices and newcomers had the same rows and conflicts and passed `doctor`, also after a further migration. The changes to the rosters' rules and to a cluster's mark were only read.

That test was then tried on changed sources. It failed, as it should, for a plain field in `Merged`, one with `#[serde(default)]`, and one behind a skipped field. It does not see a change to a type alias, such as `ColumnId`. No alias has changed since 256507fc, and the folder's list has since gained only last variants and skipped fields.
