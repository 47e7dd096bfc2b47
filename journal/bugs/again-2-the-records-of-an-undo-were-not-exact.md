# again-2: an undo passed over a row that had never come back, and still repeated others

Status: fixed in format 7. No record of what has come back is kept or compared any more ([undoing](../undoing.md)). The rest of this page is from before that.

**How it showed.** In three attacks on the fix of [tools-1](tools-1-a-repeated-undo-brings-a-row-back-again.md). Each breaks P10.

- A row could not be brought back once another with its key had been, if the two differed only in a reference that can be nulled.
- A circle's reference was set again by an undo, and then nulled on purpose. After the retention a repeated undo set it once more.
- A row that was too large for one write came back twice.

**Causes.** Such references were not compared at all. Some records of a delete outlast the retention, and those of its undo did not. A large row was noted without the values that later writes fill in.

**Fix.** A reference may differ only by having come back as NULL. A record of what has come back is renewed while an earlier one with the same content stays (`needed_returns` in `state/renewals.rs`). The values that are filled in are noted too.

**Tests.** In `rows/tests/fold/undeleting.rs`, these failed without the fix: `a_row_still_comes_back_after_another_that_differs_only_in_a_reference_has`, `a_reference_that_is_nulled_after_an_undo_stays_null_beyond_the_retention` and `a_row_that_was_too_large_for_one_write_comes_back_only_once`.
`a_store_row_whose_record_outlasts_the_retention_comes_back_only_once` holds the store's side. Only their author has tried them.

**Cost.** A large row's values are held a second time for the retention, as a small row's are.

**Limits.** Renewal compares the records' text, so past the retention it misses a row that came back in pieces, without a reference, or under other names.
In format 5 the values are filled in by plain edits, which are not noted. In both cases a repeated undo acts as it did before tools-1.
Two tests are expected to fail: `a_reference_that_came_back_under_another_name_stays_null_beyond_the_retention` in that file, and `in_format_5_a_row_that_was_too_large_for_one_write_comes_back_only_once` in `attacks/repeated_undos.rs`.
No fix of these has been built.

**Attacked.** By someone who had not written the fix. Those two limits were staged, and are real. A row that came back in pieces or without a reference was not staged past the retention.
