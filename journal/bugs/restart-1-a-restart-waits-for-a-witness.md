# restart-1: a restart that gives back another admin's migration never finishes

Status: fixed.

**How it showed.** The lost part had a migration by one admin, and another restarted the store. Her device never finished giving back, so no device could write again.

**Cause.** She waited for a second witness of that migration. Every device that could be one was waiting for her.

**Fix.** An admin no longer waits for a second witness. Any other giver does only if she is in a circle, and her sync fails as `SchemaUnconfirmed` meanwhile (`sync/restart/giving.rs`).

**Test.** `a_restart_finishes_although_it_gives_back_another_admins_migration`, in `attacks/restarts.rs`, failed without the fix.

**Cost.** None.

**Attacked.** By reading. Only a giver who is no admin can still wait for a witness, and nobody waits for her to resume. No fault was found.
