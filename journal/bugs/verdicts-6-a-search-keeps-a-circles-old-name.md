# verdicts-6: a search whose trigger reads a system table goes stale

Status: fixed.

**Found by.** Independent testing of verdicts.

**How it showed.** Devices answered differently after a circle was renamed.

**Cause.** Only changes to the app's tables renew an index.

**Fix.** A change to users, circles or members renews it. With any other system table, or one behind a view, the search fails as `CheckFailed`.

**Test.** `attacks/lost_predecessors.rs`, `a_search_follows_the_name_of_a_circle_that_its_trigger_reads`.

**Cost.** Each such change compares the whole index.
