# undone-9: an undo that held a row's last copy was withdrawn for another row

Status: fixed.

**How it showed.** In an attack on [undone-5](undone-5-two-undos-were-compared-by-values-that-one-lacked.md), which caused it. Two rows with one key and different names had been deleted in turn.
An undo of the second waited on an offline device, while the first was brought back and deleted again. A migration then copied the name to a new column, and dropped the old one.
The waiting undo lost as `AlreadyResolved`, and could not be repeated. No record or conflict had the name any more. That breaks P10.

**Cause.** A record that could not be converted was compared by what was left of it, which here was only the key.

**Fix.** That half of undone-5 is taken out: such a record is passed over again (`returns_after` in `state/returns.rs`). The migration has erased what told the two rows apart, and a row that is lost is worse than one that comes back twice.

**Test.** `an_undo_applies_behind_one_of_another_row_that_differs_only_in_what_a_migration_converts`, in `attacks/repeated_undos.rs`, failed without the fix.

**Cost.** A row can come back twice across such a migration, which is a case of [tools-1](tools-1-a-repeated-undo-brings-a-row-back-again.md). `an_undo_loses_to_another_whose_record_a_migration_cannot_convert` is expected to fail again.

**The changed test was checked** by someone who had not written the change. It had lost its case with a rebuilt table, which a first panic would have hidden.
That is back as `an_undo_loses_to_another_whose_record_a_rebuild_of_its_table_cannot_convert`, and is expected to fail too. The assertion is the same.

**Attacked.** By the same person, and it held. Staged: the undo has applied and is lost with the relay, and is given back behind the other undo and the migration (`a_lost_undo_applies_behind_a_new_one_and_a_migration_that_erases_their_records`).
