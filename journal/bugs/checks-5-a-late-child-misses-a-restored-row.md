# checks-5: a late child loses for good if its parent was deleted twice, and restored after the retention

Status: open.

**Found by.** The promise check, seed 9822 with `--storm`. It is a regression: the script holds on 81ace2fc.

**How it showed.** The write lost by name, and its content stayed in the conflicts. A restore failed as `CannotRestore`.

**Cause.** Probably that a key passes if it has a holder and no record of its row is left. The first undo gave it a holder. That was not confirmed.

**Fix.** None was tried. Undoing [the rule for passed keys](../passed-keys.md) would give late writes to other rows again, which is worse.

**Test.** Its script in `open-bugs/checks/`.

**Cost.** None.
