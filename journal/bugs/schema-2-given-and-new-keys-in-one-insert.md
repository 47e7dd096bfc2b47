# schema-2: a migration gave a row the key that the same statement had given to another

Status: fixed.

**How it showed.** In a migration, `INSERT INTO supply VALUES (2, 'a'), (NULL, 'b')` lost as `DuplicateKey`, where SQLite gives the second row the key 3. With `OR IGNORE` or `OR REPLACE` it applied, and one of the rows was missing.
A rebuild that copied a column with some NULLs into a new `INTEGER PRIMARY KEY` lost rows in the same way.

**The cause.** A row's number was the table's largest key before the statement, plus the row's place among all of the statement's rows.

**The fix.** A row without a key follows the table's largest and those of the statement's earlier rows, as in SQLite.

**The test.** `a_migrations_new_keys_follow_those_that_its_statement_gives` is in `rows/tests/fold/late_writes.rs`. Its first case failed as above without the fix.

**The cost.** It holds only for a migration with [the longer mark](schema-1-copies-made-in-several-steps.md), so a log that exists replays to the same rows. Such a statement has one more window function.

**Attacked.** The test fails with the fix undone. 98 inserts that mix given keys and NULLs, in two orders, were compared with SQLite. They agreed, except where a key was a text with an exponent, such as `'0.1e1'`.
That was read as 0, and `OR IGNORE` left a row out again. It is now cast as SQLite converts it, and the test has the case. Keys at both ends of the range and among devices' keys lost no row. A row that follows only negative keys gets 1, unlike in SQLite.
With the shorter mark, all of these gave the same keys as a build from before the fix.
