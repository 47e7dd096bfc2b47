# reports-7: a report found a table of the copy empty

Status: fixed.

**Found by** independent testing of the connectors.

**How it showed.** A `REPEATABLE READ` transaction read one table, and then found no rows in another whose column had widened meanwhile.

**Cause.** `ALTER … TYPE` rewrites a table, which PostgreSQL's older snapshots then see as empty.

**Fix.** See [changing a type in the copy](../retyping-the-copy.md). The first fix waited for snapshots and locked every table, which missed a snapshot that was taken meanwhile.

Other ways to change the type were tried in SQL on PostgreSQL 15, beside an older snapshot of one row with 8 hours.

| way | the older snapshot reads |
| --- | --- |
| `ALTER … TYPE` | no row |
| Fill a new column, and drop the old one | one row, with NULL hours |
| `TRUNCATE`, alter, and `COPY … FREEZE` the committed rows back | one row, with 8 hours |

**Test.** `a_report_that_begins_during_a_change_of_type_finds_its_rows`, and the other tests of reports in `tests/cluster/feeds/shared_database.rs`.
