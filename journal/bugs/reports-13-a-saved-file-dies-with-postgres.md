# reports-13: With `synchronous_commit` off, a crash of PostgreSQL lost a saved file

Status: fixed. Found by independent testing that started from other products' bug reports.

**How it showed.** Its readers got `RelayUnreachable`.

**Cause.** Relays took the server's default.

**Fix.** Each connection sets it.

**Test.** `commits_wait_for_a_standby_whatever_the_database_says`.

**Cost.** None.
