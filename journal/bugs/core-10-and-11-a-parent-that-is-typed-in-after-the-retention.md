# core-10, core-11: after the retention, nothing told a parent that was typed in again from another row

Status: fixed.

**Found by.** Independent testing of keys that pass to other rows. The promise check found core-10 too, with seed 9816.

**How it showed.**

- core-10: an undo set a circle's nulled reference to Ruth, who had taken Rosa's key.
- core-11: Rosa was typed in just as she had been, and a lost write for her failed as `CannotRestore`.

**Cause.** The hash of a row's values goes with its record, so that no newcomer can test guesses against it. Undos then accepted any row, and restores none.

**Fix.** A device that sees the record go keeps the hash for itself, while a conflict or a nulled reference names the key. Undos and restores both compare it.
A device that lacks it has no proof, and leaves the reference or the conflict listed. That is so for one that joined or loaded later, and for a write that lost only after the retention.

**Test.** `after_the_retention_an_undo_and_a_restore_reach_only_a_parent_that_is_typed_in_as_it_was`, in `fold/passed_keys.rs`.

**Cost.** One local table. A `Forget` of deleted keys reads the device's conflicts and nulled references.
