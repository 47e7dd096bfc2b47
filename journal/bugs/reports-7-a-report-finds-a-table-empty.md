# reports-7: a report found a table of the copy empty

Status: partly fixed.

**Found by** independent testing of the connectors.

**How it showed.** A `REPEATABLE READ` transaction read one table, and then found no rows in another whose column had widened meanwhile.

**Cause.** `ALTER … TYPE` rewrites a table, which PostgreSQL's older snapshots then see as empty.

**Fix.** A rewrite first waits for the readers of all the copy's tables, then for every other transaction that has a snapshot by then, and then locks the tables. It backs off every 500 ms, so that a reader is not failed as deadlocked.

**Still open** for a snapshot that is taken after that wait has begun and before the commit, and has read no table of the copy by the time of the lock. So it is for one that already waits for an earlier step of the same transaction, and on a standby.
Waiting for those too never ends, since readers that wait for the lock hold a snapshot, and PostgreSQL does not show their isolation level.

Other ways to change the type were tried in SQL on PostgreSQL 15, beside an older snapshot of one row with 8 hours. None was built into the feed.

| way | the older snapshot reads |
| --- | --- |
| `ALTER … TYPE` | no row |
| Fill a new column, and drop the old one | one row, with NULL hours |
| `TRUNCATE`, alter, and `COPY … FREEZE` the committed rows back | one row, with 8 hours |

The last is right, but PostgreSQL refuses it if someone's foreign key points at the table, and it fired an insert trigger again for the old row. It also cannot narrow a type after a migration's conversion, since the older rows need not fit.

**Test.** `a_change_of_type_waits_for_a_report` and `a_report_that_has_yet_to_read_the_copy_outlasts_a_change_of_type`, in `tests/cluster/feeds/shared_database.rs`. The expected failure is `a_report_that_begins_during_a_change_of_type_finds_its_rows`.

**Cost.** A long report or query anywhere in that database delays the copy at a change of type, and readers of every table wait for the rewrite.
