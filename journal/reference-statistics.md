# Statistics for the indexes on references

**Problem.** The library indexes every reference, and SQLite takes an index without statistics to have ten rows for each value. An imported app that lists an account's newest 20 messages by its own index on the
time then sorts all 200,000 of that account: 40 ms for 0.1.

| option | why not |
| --- | --- |
| `ANALYZE` on each device | Plans decide what a migration costs, and so its verdict. Devices hold different circles, so they would disagree. |
| One pessimistic figure for all references | Most references are selective, and apps rely on their indexes. |
| A pragma in the first schema for references with few values, which the import finds. | No figure serves both the app and the fold. |
| **That pragma with the largest figure, and a hint in the fold's searches** (chosen) | It knows nothing of a reference that comes to have few values later. An index of the app's own on that column ends its effect. |

The pragma alone was tried with the bundled SQLite 3.54, for a table of a million rows in `sqlite_stat1`:

| rows for each value | the app's query | the fold's search for a deleted parent's children |
| --- | --- | --- |
| up to 560,000 | sorts | uses the index |
| 590,000 to 620,000 | uses the app's index if the table has 4 columns, and sorts if it has 10 | uses the index |
| 660,000 | uses the app's index | scans the table if it has 4 columns |
| 1,000,000 | uses the app's index | scans the table |

A scan for each deleted parent is far worse than the problem. With `likelihood(…, 0.00001)` around its condition, the fold's search used the index at every figure.
So the pragma states a million, and the fold's two searches have that hint.

I had expected to need a flag in the schema's model, so that other references keep their plans. But ten rows in a million is what SQLite assumes anyway, so every reference of one column gets the hint. Only migrations' own statements
are charged by their steps, so no verdict depends on it. References of several columns get neither the pragma nor the hint.

**Statistics got lost.** An import, a load and a scrub each drop some indexes and create them again, and SQLite forgets their statistics. The founder of an imported store had none for audience columns either.
With the pragma, devices could then have charged a migration differently. All three now put the statistics back.

**A wrong guess** was that 250,000 would do. It does in SQLite 3.40.
