# reports-14: a `statement_timeout` made the feed repeat one step without end

Status: fixed.

**Found by** independent testing of the connectors.

**How it showed.** About 80 tries in 45 s, with one warning.

**Cause.** The server's timeouts applied, and a cancelled statement counted as an outage.

**Fix.** Each transaction turns them off. Ten failures in a row on a server that takes connections end as `PostgresUnusable`.

**Test.** `a_step_outlasts_a_timeout_and_stops_if_it_keeps_failing`, in `tests/cluster/feeds/shared_database.rs`.

**Cost.** A disk that stays full now stops the feed by name.
