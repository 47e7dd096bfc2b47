# Changing a column's type in the PostgreSQL copy

**Problem.** `ALTER … TYPE` writes its table anew, and older snapshots find that empty. The copy used to wait for snapshots and then lock all its tables. A report that began during the wait summed 0 hours of 24.
And it left the lock queue every 500 ms, so three dashboards with 3 s queries on another table kept it from copying anything for as long as they ran.

| option | result |
| --- | --- |
| Wait for later snapshots too | It never ends, since a reader who waits for the lock has one. |
| Fill a new column, and drop the old | An older snapshot reads NULL. |
| `TRUNCATE` and `COPY … FREEZE` where the change is found | Not built. Frozen rows are in every snapshot, and by then the transaction has changed some. A report would see those beside other tables' older rows. |
| The same in a transaction of its own | Chosen. The frozen rows are those of the last commit, which every later snapshot has anyway. |

**How.** A step that must widen a column rolls back. The copy waits for the snapshots that exist then, locks that one table, rewrites it, commits, and reads the batches again.
With one lock it cannot deadlock with a reader. Its lock timeout doubles, so it outlasts any query that ends.

- **Triggers** are switched off inside that transaction, so they bar nothing.
- **A narrowing** after a migration follows the commit of the converted values. Until then the column has a type that holds both: `numeric` between two numeric types, and otherwise `text`.
- **A foreign key** that points at the table bars `TRUNCATE`. The copy stops as `PostgresUnusable`. It reads types from the catalog, so the owner can also change one herself.
- **A column that the same transaction adds** cannot be widened ahead of it, so the next try adds it with the wider type.

**Cost.** The rows are written twice and pass through the client, 8 MiB at a time. Each widening repeats the batches since the last commit. Neither was timed. A first copy pays neither, since its tables are new.
