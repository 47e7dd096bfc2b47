# tables-12: one set-aside row that cannot come back keeps the others out

Status: fixed.

**Found by.** Independent testing of rows and tables.

**How it showed.** A dose whose medication was gone kept a note out.

**Cause.** All of a position's conflicts go together.

**Fix.** From format 8 a restore carries such conflicts over to its own position. Taking only some away was the first idea, but checkpoints treat conflicts as a history that is appended to. A row that lacks a second parent in the store still fails the restore, by name.

**Test.** `attacks/overtaken_deletes.rs`, `a_row_that_cannot_come_back_keeps_no_other_out_and_stays_listed`.

**Cost.** What is left is listed under the restoring write.
