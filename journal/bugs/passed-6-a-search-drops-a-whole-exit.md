# passed-6: a search ignores a trigger's `RAISE(IGNORE)` whose condition reads `old`

Status: fixed.

**Found by.** Reading the fix to [passed-5](passed-5-a-search-drops-a-whole-condition.md).

**How it showed.** With `SELECT RAISE(IGNORE) WHERE new.state = 1 OR old.state = new.state`, a search found a row in state 1, which SQLite never indexes.

**Cause.** Such a condition was dropped whole. So was one in `NOT (…)`, in a `WHEN` too.

**Fix.** An exit is split as a `WHEN` is, and both are split beneath a `NOT`. Only the terms that read `old` are taken to let the entry be made.

**Test.** `a_search_follows_an_early_exit_that_also_reads_old_or_fails_by_name` in `fold/full_text.rs`.

**Cost.** An exit with `BETWEEN` or `CASE` beside `old` can make the search fail as `CheckFailed`.
