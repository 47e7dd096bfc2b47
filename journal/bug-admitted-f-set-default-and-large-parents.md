# admitted-f: `ON DELETE SET DEFAULT` could not be undone, and a very large parent is not kept

Status: partly fixed.

**How it showed.** An undo brought the parent back, left its children at their default, and said that nothing was left.

**Cause.** The writer carries out `SET DEFAULT` and sends it as updates. Readers noted only references that had become NULL.

**Fix.** A write that deletes now also has its changes to such references noted. An undo sets those that still have their default.

**Test.** `an_undo_sets_the_references_that_still_have_the_default_which_the_delete_gave_them`, in `crates/circlestore-rows/tests/fold/undeleting.rs`.

**Cost.** One more record for each such child, for the retention. No format changes.

**Still open.** A circle's conflicts do not keep a deleted store row whose JSON is over 16 MiB. The circle's own rows are all kept. The parent is among the store's deletions for the retention, like any row that someone who could see it has deleted,
and after that it must be typed in again. Keeping it would change conflicts, which are in the digest, for deletes that logs already hold, and no mark on a new write was built for that. `a_restore_brings_back_a_parent_of_any_size` is expected to fail.
