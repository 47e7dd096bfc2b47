# restart-1: a restart that gives back another admin's migration never finishes

Status: fixed.

**How it showed.** The lost part had a migration by one admin, and another restarted the store. Her device never finished giving back, so no device could write again.

**Cause.** She waited for a second witness of that migration. Every device that could be one was waiting for her.

**Fix.** Only a giver who is in a circle needs that witness. A device that waits for the restarting one still confirms a migration (`sync/restart/giving.rs`). Until one has, her sync fails as `SchemaUnconfirmed`.

**Test.** `a_restart_finishes_although_it_gives_back_another_admins_migration`, in `attacks/restarts.rs`, failed without the fix.

**Cost.** None.
