# third-1: a join that was killed on a restored log could not be finished with its code

Status: fixed.

**How it showed.** A code came from the lost part of a log, and the restored log took another roster change before the restart. The join was killed between the relay's saving it and the receipt.
Every further try failed as `InviteEnded`, although the device was enrolled and the code was used up.

**Cause.** Since [codes-2](codes-2-a-code-accuses-a-restored-relay.md), a device that reads as its code passes such a change and then needs a true restart. It kept that only in memory.
With no receipt it read the rosters again as itself, and held them to what the code had first said.

**Fix.** Once the code's rosters have passed, the device saves what it now expects together with the join (`inherit` in `sync/connection/handshake.rs`). A further try with the same code keeps that.

**Tests.** `a_join_with_an_invite_from_the_lost_log_is_finished_wherever_it_is_killed` and `so_is_one_with_a_link_that_names_only_a_circle`, in `attacks/restored_codes.rs`, failed without the fix.
`a_former_admin_cannot_pass_her_history_off_as_a_restored_log` now also shows her history to such a further try, which refuses it.

**Attacked.** Only read. What is saved has passed the code's check, and another code replaces it. The first welcome drops it, and so does a rewind. No way was found to leave an honest device stuck, beyond the cost below.

**Cost.** That folder then refuses, for that code, any log with no later restart, as `RelayTampered`. That includes a relay which still has the lost log.
