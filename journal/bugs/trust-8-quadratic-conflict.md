# trust-8: one malformed write kept every reader busy for nine minutes

Status: fixed.

**How it showed.** An update listed a `sum` column 500,000 times, with as many reads.

**Cause.** Writing its conflict searched all the reads for each value.

**Fix.** The reads are indexed once.

**Test.** `an_update_that_lists_a_sum_column_a_million_times_loses_like_any_other` in `crates/circlestore-rows/tests/fold/peers_bytes.rs`.

**Cost.** None.

**Attacked.** Through a relay, an update that lists a `sum` column 100,000 times took its reader no longer than the same for a plain column, within a factor of five and a second.
