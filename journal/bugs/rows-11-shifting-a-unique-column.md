# A migration set circles' rows aside although its result had no duplicate

Status: fixed.

**How it showed.** Shifting a unique column of a circle table by one left one row of four.

**Cause.** Rows were converted in place, one at a time, so a converted row met those that were still to come.

**Fix.** A row that meets a taken value is lifted out, and tried again after all the others.

**Test.** `a_unique_column_of_a_circles_table_can_be_shifted`.

**Cost.** A rule of format 6. The lifted rows of one audience and table are held in memory.

**Attacked.** Shifts were staged with children that reference the column, with a late insert, an undo, an `ON CONFLICT` clause, the store's rows in the same table, and a unique index that the same migration adds or drops. No row was set aside without cause, and replays and loads agreed.
