# frontends-8: adding a column that exists failed a later statement

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** An app that tries each `ADD COLUMN` and ignores the error failed at its next query, and lost its other additions.

**Cause.** Changes to the schema were not tried until they were sent.

**Fix.** While only additions are collected, a name that is taken fails at once, in SQLite's words.

**Test.** `test_adding_what_exists_fails_at_once_and_alone`.

**Cost.** One query for each addition.
