# tables-9: a swap of keys gives a new child to the other row

Status: fixed.

**Found by.** Independent testing of rows and tables.

**How it showed.** An order of insulin for Rosa became Omar's.

**Cause.** New children were noticed only for a key that dies.

**Fix.** Format 8 parts list their handovers, and the fold checks those keys' children. See [Keys that pass to other rows](../passed-keys.md). Another device's edit that arrives after the swap still lands on the key's new row.

**Test.** `fold/passed_keys.rs`, `a_swap_loses_to_a_child_that_its_author_had_not_seen`, and the generated test there.

**Cost.** Two keys more in the part for each such row.
