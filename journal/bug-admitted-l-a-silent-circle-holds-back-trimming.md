# A circle whose members have all stopped syncing holds back pruning

Status: open.

**How it shows.** The reference history on every device, and in time the store's log, are kept back to that circle's last checkpoint. They grow until a member syncs, or an admin removes the members. Nothing is lost.

**Cause.** The circle's writes since that checkpoint can be folded only with the store's reference history from then on. Only a member can publish a later checkpoint.

**Why it is open.** A relay cannot tell a circle that is abandoned from one whose members come back tomorrow with new phones. Pruning is right for the first, and loses saved writes in the second. So the data is kept.
Keeping only the part of the history that the circle needs would take knowing what its rows reference, which nobody outside it may know. Nothing yet names such a circle to an admin.

A row of over 64 MiB had the same effect. [From format 6 no row can grow so far](bug-trust-7-very-large-row.md).

**Test.** `the_reference_history_can_be_pruned_although_a_circles_members_have_all_stopped_syncing`, in `crates/circlestore-relay/tests/relay/checkpoints.rs`, is expected to fail.
