# probe-7: a queued `keeper trust` went to whoever held its user's new keys

Status: fixed.

**How it showed.** An admin named Kim a keeper while offline. Another admin then used a replacement code for Kim. The naming applied, and the new device was a keeper.

**Cause.** `trusts_old_keys`, in `sync/send/plan.rs`, covered adds and rights, and not keepers.

**Fix.** It covers them, so the naming ends as `KeysChanged`. The simulation checks that too.

**Test.** `a_keeper_who_was_named_before_her_keys_changed_is_not_trusted_with_the_new_ones`, in `attacks/shutting_out.rs`.

**Cost.** None.

**Attacked.** By reading only, and it held. The roster refuses a naming that is on its way when the keys change, and drops a proposal of one.
