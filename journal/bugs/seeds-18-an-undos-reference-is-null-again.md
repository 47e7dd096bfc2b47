# seeds-18: a reference that an undo has set is NULL once the undo is logged

Status: fixed. The device showed a wrong row until its writes were logged. The log and the checker were right.

**How it showed.** Seed 9310 at be17713d, in the story of migrations. Deleting client 500 nulled the reference of visit 3. That visit was deleted, and another was inserted with its key. Client 500 was inserted again.
Without syncing in between, a member then restored a lost write that pointed visit 3 at the deleted client 400, undid the delete of client 500, and later undid that of client 400.
Her device showed visit 3 with client 500. Once all was logged, the first device to be checked had NULL there, although nobody else had written.

**Cause.** A write that clears a reference takes it out of the earlier delete's record ([the rule](../../compatibility/protocol/protocol-rows.md#deleted-rows)). Only the fold of the log did that, and not the fold that shows undecided writes.
The restore changed visit 3 from client 200 to NULL, since client 400 was gone. While it was undecided, the undo found a NULL and a whole record, and so showed client 500.
In the log the restore erased the record first, and the undo set nothing, as [the guide](../../docs/guide/undoing.md#what-comes-back) promises. No migration or restore is needed: it is enough to set a reference, clear it and undo, all offline.

**Fix.** An undecided write finds the same records by the same function, and marks those columns as `cleared`. An undo is planned and shown as if they were gone. Taking the write off puts the former mark back.
No verdict or digest changes. A folder of format 7 gains a column in both tables of records, and a list in each stored `Undo`.

The marks alone were not enough. A device's own delete files its records only when it is confirmed, after the later writes have been shown. Five of seeds 0 to 499 then differed from a full rebase, and so did a test of rebasing.
So confirming a delete in place now applies the later writes to those rows again.

Two other fixes were weighed, and not built:

- To change the record itself. An erased record no longer names its row, so the undo would not depend on the clearing write. If that write lost, the undo would apply and be incomplete.
- To mark the record as used. A queued undo that names it would then be hidden whole, although it applies in the log. So would the record's other references.

**Tests.** These three in `crates/circlestore/tests/attacks/repeated_undos.rs` failed without the fix. Only their author has tried them.

- `an_undo_leaves_a_reference_that_an_undecided_write_has_cleared_or_inserted`
- `a_queued_undo_shows_what_the_log_will_give_once_a_write_beneath_it_clears_the_reference`
- `an_undo_loses_with_the_write_that_had_cleared_its_reference_and_can_be_repeated`

**Found on the way.** [`left` can be too low after a migration has changed keys](cleared-1-left-is-too-low-after-keys-have-changed.md).

**Attacked.** By someone else, who found nothing. They read how the marks meet another device's write, a confirmation in place and a used record. They also ran all 125 sequences of three offline writes before an undo, with real devices.
Each write set a circle's reference, cleared it, deleted its new parent, deleted the row or inserted it. What the device showed differed from the logged result in 28 sequences at a7d4493c, and in none at 4fe17fbe.
The mutant `an-undo-forgets-nulled-references` still matches in one place, and still files no cut reference. It was only read, and not built.
