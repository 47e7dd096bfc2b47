# breaker-2: a migration's `CREATE TABLE … AS SELECT` took a missing column for a string

Status: fixed.

**How it showed.** A migration made a table from `SELECT upper("naem")`, and copied it back. Every name became `NAEM`.

**The cause.** The fix of [apps-1](apps-1-quoted-name-in-a-migration.md) respelled only inserts, updates and deletes.

**The fix.** The device that makes a migration respells this statement too, since SQLite does not store its text. Readers' rules do not change.

**The test.** `a_table_made_from_a_query_does_not_take_a_missing_column_for_a_string`, in `rows/tests/fold/late_writes.rs`, failed without the fix.

**The cost.** Its strings must be in single quotes. An expression without an alias names its column by its text, which now has backticks for double quotes.

**Attacked.** The attack ran a missing quoted column in CREATE TABLE AS with TEMP, IF NOT EXISTS, WITH, and in the WHERE. Each was refused.
