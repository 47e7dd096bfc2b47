# voided-1: a row that was restored and then deleted comes back with its author

Status: fixed.

**Found by** a review of the first fix of `voided restore`.

**How it showed.** Ben restores a lost insert, and Ada deletes the row. Its author returns, sends her insert again, and the row is back for everyone.

**Cause.** Inserts are restored without waiting for their author, since her repeat loses as a duplicate. Once the row is gone it does not.

**Fix.** At first her device looked for deletes of its rows since the resume (`sync/recovery/later_deletes.rs`). That failed once the delete had been forgotten, a retention later, and now serves only for a row that someone has typed in again. A restore leaves marks that outlast the retention. See [the design](../restoring-lost-changes.md#each-change-once).

**Test.** `a_restored_row_that_is_then_deleted_stays_deleted_when_its_author_returns` and `a_restored_row_stays_deleted_although_its_author_returns_after_the_retention`. The second was an expected failure that typed the row in, and now restores it.

**Cost.** Lost writes go out only once their device is current. A restore and a delete that are both logged during that very round trip count as concurrent.
