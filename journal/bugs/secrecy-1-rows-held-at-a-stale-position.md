# A reset still erased rows that had come in the same block as a withheld key

Status: fixed.

**How it showed.** Ben read one block with a note that he could open, and then a write whose key he lacked. A reset gave up both epochs. The note was in no table and not in `circlestore_voided_rows`, although his was the last copy.
If the block had a migration in it, rows that the reset had not touched were listed as voided, because the migration was applied to their copies a second time.

**Cause.** The copy of a circle's rows was labelled with the data cursor, which moves only at the end of a block. So it seemed older than the epochs that were given up, and older than the migration.

**Fix.** It is labelled with the position up to which the circle was folded.

**Tests.** `a_reset_keeps_the_rows_that_came_in_the_same_block_as_a_withheld_key` and `voided_rows_come_back_through_the_migrations_before_and_after_their_copy`, in `attacks/last_copies.rs`.

**Cost.** None.

**Attacked.** It held in two staged cases, which are tests in the same file. In one the unreadable write spanned the store, and a migration followed it in the block. In the other the withheld key was the store's.
A device folds none of such a block, so it never has that block's rows. The devices that had them keep them.
