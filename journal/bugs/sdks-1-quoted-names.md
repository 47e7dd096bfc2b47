# sdks-1: a missing column was taken for a string

Status: fixed.

**How it showed.** After a column was renamed, an older Kysely app's `DELETE … WHERE "status" != 'planned'` deleted every row, on every device. A misspelt name did the same, and so did an app that was newer than the schema.

**Cause.** The connection allows strings in double quotes, for the views and triggers of older schemas. Query builders quote every name.

**Fix.** The app's text is respelled with backticks before SQLite compiles it (`rows/src/quoted_names.rs`). Refusing only names that a column once had would have missed the newer app and the slip of the pen. Result columns keep the app's spelling.

**Test.** `a_name_in_double_quotes_that_no_column_has_is_not_taken_for_a_string` in the fold's tests, and "a column that the schema lacks is refused" in `drizzle.test.js`.

**Cost.** An app that writes strings in double quotes now gets `InvalidSql`. A text with a double quote is tokenised once more on each call, which was not measured.

**Attacked.** Every text of up to three odd characters was put before a missing name, and live queries, local tables and migrations were tried. That found [apps-1](apps-1-quoted-name-in-a-migration.md) and [apps-2](apps-2-respelling-slips.md).
