# K7: a circle's copy is given up for a lost column that it never used

Status: partly fixed.

**Found by** a reading of the journal.

**How it showed.** The store resumed without a migration that had added a column. A member returned with later writes to her circle. None used that column, but her copy was only listed.

**Cause.** Any write after such a migration counted as a use of its columns. The migration's lost anchor also counted as a change of members, by which the circle's writes might have been judged. It no longer does.

**Fix.** The device looks at the circle's rows (`sync/recovery/lost_columns.rs`). It carries the copy over if each lost column holds only its default, and the circle has no conflict or deleted row from after the cut.

A copy is still only listed if it has such a value or record, or if the migration added a table or a `first` column for circles. Its digest may then cover something that the resumed schema cannot hold.

**Test.** `attacks/resuming/lost_columns.rs`. `a_circles_copy_outlasts_a_lost_column_that_it_has_used` is expected to fail.

**Cost.** One scan of the circle's rows for each lost column, once in a recovery.
