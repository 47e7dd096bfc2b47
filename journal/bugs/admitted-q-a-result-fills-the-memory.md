# admitted-q: a query's result could take all the memory

Status: fixed.

**How it showed.** A fuzzer's seven-way cross join ran out of 2 GB.

**Cause.** A statement's rows are all held in memory, and nothing bounded them.

**Fix.** A statement fails as `TooCostly` once its rows take 1 GiB (`capture/sql.rs`).

**Test.** `a_query_whose_result_would_fill_the_memory_fails_by_name`, in `crates/circlestore-rows/tests/fold/costs.rs`.

**Cost.** A larger result must be read in pieces. The bound is the same on every device, so one with less memory than that can still run out. It does not cover SQLite's own sorting, or an SDK's copy of the rows.

**Attacked.** By reading only. Nothing was found beyond the limits above.
