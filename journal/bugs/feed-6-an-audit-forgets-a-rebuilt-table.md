# feed-6: after a rebuild with another key, a row's audit was empty and `proven_whole`

Status: fixed.

**Found by** independent testing of the connectors.

**How it showed.** `log dose d1` had no entries once the table had gained an audience column.

**Cause.** The filter matched only the present table's id. A `BLOB` key, and a table that the audience cannot have, also matched nothing.

**Fix.** The filter takes in the dropped tables that had the table's rows or its name, and matches their keys by column name. A blob is matched in hexadecimal. In an audience that the table cannot have, the log is not `proven_whole`. I first refused that as `NotAMember`, which was wrong: seed 193 showed that such a log can have entries, and programs that asked for one would have broken.

**Test.** `a_log_follows_rebuilds_and_proves_no_row_whose_key_may_have_changed` and `a_log_finds_a_blob_key_and_proves_nothing_in_an_audience_that_has_no_such_rows`, in `tests/end_to_end/audits.rs`.

**Cost.** One row's log is never `proven_whole` across such a rebuild, since its copy may have changed keys.
