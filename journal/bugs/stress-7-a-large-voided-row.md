# stress-7: a voided row of over 2 MiB never comes back

Status: fixed.

**Found by** independent testing at size.

**How it showed.** `voided restore` left it and its child listed, with no reason.

**Cause.** It split writes no further than one row.

**Fix.** It defers large values as an undo does, and gives each row that stays an `obstacle`.

**Test.** `a_lost_row_that_is_larger_than_a_write_is_restored`.

**Cost.** The writes that fill values in are not strict.
