# rows-13: swapping two keys left each child with the other parent

Status: fixed.

**How it showed.** Three updates swapped the numbers of two beds, and the drips did not follow.

**Cause.** `ON UPDATE` actions did not run, and a key update was noticed only if the key was empty at the end.

**Fix.** It went when key updates began to run their actions (`capture/key_updates.rs`). The children now follow, as in SQLite.

**Test.** `children_follow_two_rows_that_swap_their_keys` in `crates/circlestore-rows/tests/fold/kept_writes.rs`. It was written after that change, and has not been seen to fail.

**Cost.** None.

**Attacked.** The random transactions that attacked [outbox-4](outbox-4-commit-deletes-survivors.md) swapped keys, also in a circle and in a table that references itself. Each commit left what its transaction had seen. They were not compared with plain SQLite.
