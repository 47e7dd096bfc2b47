# apps-8: a late write lost as `Malformed` if its column had been copied and then dropped

Status: fixed.

**How it showed.** In 2 of 600 random histories with honest users. A device updated a column while offline. One migration then rebuilt the table and ended with `DROP COLUMN` for that column. Or one moved its values to a new column, and a later one dropped that.
The whole write lost as `Malformed`, and its conflict had only the row's key. If the update also set another column, or the change was an insert, it applied and the value was in no conflict.

**Cause.** A conversion left a dropped column's value out of the change once it had gone into another column, without asking whether that one was still there. An update could so end with no columns, which no honest writer sends.

**Fix.** `Translation::follow_values` (`state/translation.rs`) follows each value to its last column. If that is dropped, the value stays in the change, and is kept as `ColumnDropped` like any other.

**Tests.** `a_late_value_is_kept_if_the_column_that_it_moved_to_has_been_dropped_too`, in `rows/tests/fold/late_writes.rs`, failed without the fix. The two after it show that a value which lives on leaves no conflict, and that older logs keep their verdicts.

**Cost.** A rule of the fold, for drops by migrations that are [revised three times](../../compatibility/protocol/protocol-rows.md). A write that has missed only older ones fares as before.

**Attacked.** Staged with a value that was copied to two columns and on to a third over four migrations, for an update and an insert. Also in a circle that a member joined afterwards, with the write before and after the last drop. All held, and devices agreed.
