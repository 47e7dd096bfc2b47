# A keeper and a second witness waited for each other for ever

Status: fixed.

**How it showed.** Seed 371 at 9f8b3f06. Only one user could read the store, and she alone had witnessed a migration. The newcomers needed a checkpoint, so an admin named her a keeper. She never published one, and her writes to circles stayed pending.

**Cause.** A keeper published only once a second user had witnessed the latest migration. That user needed the checkpoint to read the migration.

**Fix.** Her own anchor is enough to publish, as it is for a device that loads the checkpoint.

**Test.** `a_keeper_publishes_while_a_migration_waits_for_a_second_witness`, in `crates/circlestore-sim/src/regressions/rights.rs`. The simulation now lets a write wait with `SchemaUnconfirmed` while no other user's device can read the store.

**Cost.** None.

**Attacked.** Someone else staged the whole deadlock, with a short and a long retention. The keeper's write to a circle waits, she publishes, a newcomer joins and witnesses the migration, and the write goes out. It held
(`a_newcomer_witnesses_a_migration_while_a_keepers_write_waits_for_that`).
