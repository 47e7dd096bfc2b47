# migrations-5: one admin could read what another had written under a migration that only he had witnessed

Status: fixed.

**How it showed.** An admin migrated and wrote to his circle, before any other user had witnessed the migration. A second admin, with a modified library, revoked his device and went on as in [migrations-4](bug-migrations-4-revoking-the-only-witness.md).
His other device loaded her twin of the migration, read his rows into its table, and her trigger published them.

**The cause.** A circle's writes and checkpoints name a table by its number alone. He cannot wait for a second witness as others do, or every migration would hold up its author until somebody else came online.

**The fix.** Until a migration is settled, a circle's write to a table that it shaped carries a hash of the schema up to it. A circle's manifest always does, since its publisher's migrations may have been replaced already.
A device with other migrations takes such a part as `Malformed`. The mark is not checked when a write is given back after a restart, because migrations then have other positions.

**What this does not change.** She can still take the migration back until it is settled. What the app then writes on that other device goes into her table, as if she had made the only migration.

**The tests.** `an_admin_gains_nothing_by_revoking_another_who_is_the_only_witness_of_his_own_migration` and `nor_does_she_if_his_rows_are_in_a_checkpoint_of_the_circle`, in `circlestore/tests/attacks/migration_chain.rs`.
The first failed without marks on writes, and the second without marks on manifests.

**The cost.** A new tag in format 6. 17 bytes, and one hash of the schema's text on each device, for each such part. In a store with one user no migration is ever settled, so that goes on for good.
