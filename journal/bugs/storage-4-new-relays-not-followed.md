# storage-4: a running follower kept its old relays

Status: fixed.

**How it showed.** `circlestore relays URL` changed nothing for a process that was following the folder, nor for a `sync` that was handed to it.

**Cause.** The driver read the list once.

**Fix.** The native driver compares the list at each step and before each connection, and connects anew if it has changed.

**Test.** `a_running_follower_moves_to_the_relays_that_another_process_has_set`, in `crates/circlestore-cli/tests/end_to_end/sharing.rs`.

**Cost.** One more small read in each step of syncing.

**Attacked.** The attack ran a follower whose relay was dead or never answered, also encrypted and in the background. With a `sync` handed to it, it had moved within 3 s.
