# tables-3: a lost write takes effect through the next one's conversion

Status: fixed.

**Found by.** Independent testing of rows and tables.

**How it showed.** A consent lost, and `cleared = consented AND assessed` became 1 all the same.

**Cause.** The second write was converted on the row as shown, and did not name the first.

**Fix.** A conversion reports the columns that it takes from the shown row. The write then names each earlier undecided write that changed one (`EarlierEdits`).

**Test.** `attacks/lost_predecessors.rs`, `a_converted_write_takes_no_value_from_an_earlier_one_that_loses`.

**Cost.** None.
