# A circle whose members have all stopped syncing holds back pruning

Status: open.

**How it shows.** The reference history, on every device and in the store's full checkpoints, is kept back to that circle's last checkpoint. It grows until a member syncs, or an admin removes the members. Nothing is lost.
The store's log is still trimmed, since those checkpoints carry what the circle needs. `the_stores_log_is_trimmed_although_a_circles_members_have_all_stopped_syncing`, in `attacks/checkpoints.rs`, shows that over twelve trimmings.

**Cause.** The circle's writes since that checkpoint can be folded only with the store's reference history from then on. Only a member can publish a later checkpoint.

**Why it is open.** A relay cannot tell a circle that is abandoned from one whose members come back tomorrow with new phones. Pruning is right for the first, and loses saved writes in the second. So the data is kept.
Keeping only the part of the history that the circle needs would take knowing what its rows reference, which nobody outside it may know. Nothing yet names such a circle to an admin.

**What was tried.** The relay was made to pass over a circle whose latest checkpoint is older than the retention, when it works out where the reference history may start (`reference_history_limit`).
A member who then came back had to load the store from a pruned checkpoint, could not bring her circle up to it, and was left with none of its rows. That is lost data in place of used space, so it was taken out.
`a_circle_that_has_been_silent_for_many_retentions_keeps_its_rows`, in `crates/circlestore-sim/src/regressions/checkpoints.rs`, fails with that change.

A second attempt let keepers prune past such a circle, but kept the true limit for the relay's trimming and for the offers to that circle's members (`horizon` and `cheapest` in `checkpoints/offer.rs`).
The expected failure then passed, and the member who came back kept her rows. But no pruned checkpoint can be a trim point, so the relay stopped trimming the store's log, and `the_stores_log_is_trimmed_although_a_circles_members_have_all_stopped_syncing` failed.
The relay would keep every write to the store for as long as the silence lasts, in place of a history of referenced values alone. That is worse, so it was taken out too.

No rule of pruning can do better. Any store row that is deleted during the silence may be a parent of the circle's rows, and the circle's conflicts must then keep its content. Nobody who is awake may know which, so someone has to keep them all.
They could be kept in another place, such as sealed chunks on the relay that only a returning member fetches. That would spare the devices, and needs a new kind of checkpoint. It was not built.

A row of over 64 MiB had the same effect. [From format 6 no row can grow so far](trust-7-very-large-row.md).

**Test.** `the_reference_history_can_be_pruned_although_a_circles_members_have_all_stopped_syncing`, in `crates/circlestore-relay/tests/relay/checkpoints.rs`, is expected to fail.
