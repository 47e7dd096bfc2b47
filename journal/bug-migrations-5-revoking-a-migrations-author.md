# migrations-5: one admin can read what another has written under a migration that only he has witnessed

Status: open.

**How it shows.** An admin migrates and then writes to his circle, before any other user has witnessed the migration. A second admin, with a modified library, revokes his device and goes on as in [migrations-4](bug-migrations-4-revoking-the-only-witness.md).
It ends as soon as another user sends a write, or a keeper or an honest admin syncs.

**Why it stays.** He could wait for a second witness as others do. But then, in any store with two admins, every migration would hold up its author's later writes and migrations until somebody else came online.
And his word cannot stand for ever, or a thief with an admin's phone could stop the store for good.

**The test.** `an_admin_gains_nothing_by_revoking_another_who_is_the_only_witness_of_his_own_migration`, in `circlestore/tests/attacks/migration_chain.rs`, is expected to fail.
