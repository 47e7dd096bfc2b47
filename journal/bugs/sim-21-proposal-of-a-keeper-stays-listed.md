# sim-21: a proposal of a keeper stayed listed after it was carried

Status: fixed.

**How it showed.** Seed 8583 at c172a089. One admin had proposed a keeper, and a second had named that keeper. `circlestore_proposals` still listed the proposal. The roster itself had ended it.

**Cause.** A device writes that table again only after certain kinds of change, and the naming of a keeper was not among them.

**Fix.** It is now (`note_for_directory` in `sync/receive/rosters.rs`). A list that is stale already stays so until the next such change.

**Test.** `a_proposal_of_a_keeper_leaves_the_list_when_a_second_admin_names_that_keeper`, in `crates/circlestore/tests/attacks/admin.rs`. It fails without the fix.

**Cost.** None.

**Attacked.** Someone else read every way in which the roster ends a proposal, and staged five: consent, a retraction, the proposer's standing down, the revocation of her device, and new keys for the keeper.
The list was right after each (`a_proposal_of_a_keeper_leaves_the_list_however_else_it_ends`).
