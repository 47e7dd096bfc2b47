# lastcopy-7: a sync ends before its handover is sent

Status: fixed.

**How it showed.** An attack on the [handover](keys-7-a-removed-members-lost-writes.md). The lost part of a log also has a revocation. That comes back, so the store needs a new key, and nobody has written to it since.
The removed member's device erased the circle and reported `Current`, with its handover unsent. So did each later sync, until someone wrote to the store. If she did not sync after that, no member listed the lost write.

**Cause.** A device asks the relay for its turn to open the store's next epoch. Nothing is in flight meanwhile, and an unsent handover did not count as work.

**Fix.** It counts as work while the store has no open epoch (`take_step`, in `sync/restart/handover.rs`).

**Test.** `a_sync_does_not_end_while_a_handover_waits_for_the_stores_next_key`, in `attacks/restart_handovers.rs`. It failed without the fix.

**Cost.** That sync waits for its turn, as it would for a write.

**Attacked.** By someone who had not written the fix. Staged: the device is revoked as it asks for its turn. Its sync ends as `Revoked`, it has no rows, and it logs no handover (`a_device_that_is_revoked_while_its_handover_waits_for_a_turn_ends_and_erases`).
Only read: the flag is worked out again at each step, is cleared for a device that is out of the store, and ends with its connection. No erasing waits for it. A device that is over its budget does not set it.
