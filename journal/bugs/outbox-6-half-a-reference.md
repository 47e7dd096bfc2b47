# outbox-6: a reference of several columns was merged column by column

Status: fixed.

**How it showed.** Two writes that each chose a bed by ward and number left the patient in a third bed.

**Cause.** Only the columns whose values differed were sent.

**Fix.** If any column of a reference changes, all of its columns that can change are sent, and so are those of a reference that shares one.

**Test.** `a_reference_of_two_columns_is_written_whole` in `crates/circlestore-rows/tests/fold/kept_writes.rs`.

**Cost.** A few more bytes in such a write. No format changes.

**Attacked.** Three devices changed single columns of two references that share one, in 144 random rounds with `merge: first`, `merge: upsert` and key updates. No row ended with values that no device had chosen.
