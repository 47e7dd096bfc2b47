# core-9: a search still finds drafts when its trigger's condition reads `old`

Status: fixed.

**Found by** independent testing of the fix to [passed-5](passed-5-a-search-drops-a-whole-condition.md).

**How it showed.** Under an UPDATE trigger with `WHEN new.state = 1 OR old.state = 1`, or `(old.state, new.state) = (0, 1)`, a search found a draft that SQLite never indexes. A pure test of change with a `CASE` was refused.

**Cause.** Each term that reads `old` counted as true, unless a count of mentions made it look suspect. That guessed in both directions.

**Fix.** The burden of proof is reversed (`schema/search/condition.rs`). Such a term counts as true only if it compares something in `old` with the same in `new` for equality, or if it
tests a column's earlier value beside a test of its new one. Any other is unknown. The condition is evaluated with the unknown terms true, and with them false.
If the two differ for a row that would get an entry, the search fails as `CheckFailed`. So `new.state = 1 OR old.state = 1` still works where the statement itself selects only published rows.
Putting the row in the place of `old` was weighed. It misses a row that SQLite indexed on its way out of a state, with no error.

As before, a device knows rows and not their histories. An index that only an UPDATE trigger feeds has a row that was inserted in the state that the trigger asks for.

**Test.** `a_search_under_a_condition_that_reads_old_agrees_with_sqlite_or_fails_by_name` in `fold/full_text.rs` compares 16 conditions with plain SQLite.

**Cost.** Where only an UPDATE trigger feeds an index, `old.version < new.version` or `new.state = 1 AND old.sent IS NULL` now makes a search fail. An INSERT trigger for the same index mends that.
