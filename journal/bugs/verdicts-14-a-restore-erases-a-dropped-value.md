# verdicts-14: a restore erases the only copy of a value for a dropped column

Status: fixed.

**Found by.** Independent testing of verdicts.

**How it showed.** An allergy was in no row and no conflict.

**Cause.** The restore left the value out.

**Fix.** It sends the value, so readers keep it as `ColumnDropped`, as for a late write.

**Test.** `attacks/overtaken_deletes.rs`, `a_restore_keeps_a_lost_value_whose_column_has_been_dropped`.

**Cost.** One more conflict to dismiss.
