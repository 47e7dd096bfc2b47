# checks-4: a restore reaches a forgotten row's successor, once that has been deleted and undone

Status: fixed.

**Found by.** The promise check, seed 9821 with `--storm`.

**How it showed.** A lost note for Rosa's visit was restored onto Omar's, which had taken the key after the retention, and had then been deleted and brought back.

**Cause.** The holder of such a row has a mark in the place of the position at which it first came. So the row seemed to have been there all along.

**Fix.** It counts from the key's last passing.

**Test.** `a_restore_misses_a_forgotten_rows_successor_also_once_that_has_been_deleted_and_undone`, in `fold/passed_keys.rs`.

**Cost.** If such a row gives its key to another and gets it back, the writes that had lost before then cannot be restored onto it.
