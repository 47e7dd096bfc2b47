# rows-5: a migration applied to whatever schema it met

Status: fixed.

**How it showed.** Two admins' devices queued migrations before either had seen the other's. A rebuild erased a column that the other had just added, and a conversion that both had queued ran twice.

**The cause.** A migration did not say which schema it was written for.

**The fix.** From store format 6 its author signs [the head of that schema](trust-3-chain-of-migrations.md), counting the migrations in her own outbox. On any other it loses as `SchemaChanged`.

**The tests.** `a_conversion_that_two_devices_queue_applies_once` and `a_rebuild_does_not_erase_a_column_that_its_author_had_not_seen`, in `circlestore/tests/attacks/migration_chain.rs`, failed with the check turned off. The simulation's oracle has the rule too.

**The cost.** A migration is 49 bytes longer. Of two concurrent ones the second loses even if they have nothing in common, and so do those that are queued behind one that loses.
One that a version 5 library had queued loses if the store is raised first. A store of format 5 keeps the old rule.

**Attacked.** A migration that is queued again after one has lost applies. One that is logged between a restore and its restart now makes the lost ones lose: see [migrations-6](migrations-6-a-migration-before-the-restart.md).
