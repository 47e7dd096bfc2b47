# passed-5: a search ignores a trigger's condition that has an OR and reads `old`

Status: fixed.

**Found by.** Independent testing of the fixes to searches.

**How it showed.** It found a draft that plain SQLite does not index.

**Cause.** A condition was split only at `AND`, and each part that reads `old` was dropped whole.

**Fix.** It is split at `OR` too, at any depth, and only the terms that read `old` count as true. One that cannot be split, and may ask something of the new row alone, makes the search fail as `CheckFailed`.

**Test.** `a_search_follows_each_alternative_of_a_condition_that_reads_old_or_fails_by_name` in `fold/full_text.rs`.

**Cost.** Such a trigger, as with `BETWEEN` or `CASE` beside `old`, must be written with plain comparisons.
