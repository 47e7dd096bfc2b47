# checks-5: a late child loses for good if its parent was deleted twice, and restored after the retention

Status: fixed.

**Found by.** The promise check, seed 9822 with `--storm`. It is a regression: the script holds on 81ace2fc.

**How it showed.** The write lost by name, and its content stayed in the conflicts. A restore failed as `CannotRestore`.

**Cause.** Probably that a key passes if it has a holder and no record of its row is left. The first undo gave it a holder. That was not confirmed.

**Fix.** From format 9 a restore gives a row its [identity](../row-identity.md) back.

**Test.** `a_late_child_reaches_a_parent_that_was_deleted_twice_and_restored_after_the_retention` in `fold/passed_keys.rs`.

**Cost.** That of identities.
