# After a rebuild with another key, a row's audit was empty and `proven_whole`

**Found by** independent testing of the connectors.

**How it showed.** `log dose d1` had no entries once the table had gained an audience column.

**Cause.** The filter matched only the present table's id. A `BLOB` key, and a table that the audience cannot have, also matched nothing.

**Fix.** The filter takes in the dropped tables that had the table's rows or its name, and matches their keys by column name. A blob is matched in hexadecimal. An impossible audience fails as `NotAMember`.

**Test.** `a_log_follows_rebuilds_and_proves_no_row_whose_key_may_have_changed` and `a_log_finds_a_blob_key_and_refuses_an_audience_that_has_no_such_rows`, in `tests/end_to_end/audits.rs`.

**Cost.** One row's log is never `proven_whole` across such a rebuild, since its copy may have changed keys.
