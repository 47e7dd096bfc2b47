# hosting-7: In a full store, one refused write held up its device's checkpoints and invites

Status: fixed. Found by independent testing of hosting many stores.

**How it showed.** No checkpoint came in twelve retentions, and `invite` failed as `StoreFull`.

**Cause.** The refusal paused all but removals, and the write was always first again. The commands that make codes also began with a sync that had to succeed.

**Fix.** Only the refused write and its lane are held back, as for a spent budget. Those commands go on.

**Test.** `a_refused_write_holds_up_neither_invites_nor_the_checkpoints_that_free_a_full_store`.

**Cost.** None. A change that must follow the refused write still waits.
