# restart-4: restated rows hide that a parent was replaced

Status: fixed.

**How it showed.** In the lost part the admin deleted a bed and gave its key to another patient, and no member of the circle read that. She restated the store. The first patient's medicine was then a live row on the other's bed.
It was the same if the bed was replaced after the restart, and had been replaced in the lost part too. About one in twenty of the generated histories with crashes showed one of these.

**Cause.** Restated rows show a replaced row as an updated one, so no log had the delete. And a member took every delete of such a key for the restated form of the one that she had read.

**Fix.** In format 6 the admin first logs the pages of her former reference history that the log lacks (`rows/src/state/lost_deletes.rs`). They go into the present reference history, so a checkpoint has them too, and no verdict depends on them. A member takes her former circles through the deletes that she had not read, and her [correction](check-3-circle-writes-behind-the-stores-deletes.md) does the rest.
While a restart is open, relays have keepers keep the reference history from it on. Before, a store whose circles had no writes in the backup pruned that at once, and no circle was corrected.
A delete that comes after the restating always counts as new.

Deleting and inserting each such parent again was not built. It would set aside the newer parent's rows too, and the store's own children with their circles' rows.

**Test.** `a_row_is_set_aside_although_restated_rows_hide_that_its_parent_was_replaced`, in `attacks/restart_order.rs`. The generated histories failed without the fix, and so did `a_member_learns_of_a_replaced_parent_although_a_checkpoint_takes_her_past_the_restated_rows` without its last part.

**Cost.** A new tag and a new kind of page in the store's format. An admin's device keeps a copy of its reference history after a rewind, and a restating sends the lost part of that.
It has the limits of a correction. It also needs a member who had read some of the lost part.

**Attacked.** Both tests fail with the fix undone. Over a thousand more generated histories with crashes, a quarter of them restated, showed no row under the wrong parent.
