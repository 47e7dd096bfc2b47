# migrations-5: one admin could read what another had written under a migration that only he had witnessed

Status: fixed.

**How it showed.** An admin migrated and wrote to his circle, before any other user had witnessed the migration. A second admin, with a modified library, revoked his device and went on as in [migrations-4](migrations-4-revoking-the-only-witness.md).
His other device loaded her twin of the migration, read his rows into its table, and her trigger published them.

**The cause.** A circle's writes and checkpoints name a table by its number alone. He cannot wait for a second witness as others do, or every migration would hold up its author until somebody else came online.

**The fix.** Until a migration is settled, a circle's write to a table that it shaped carries a hash of the schema up to it. So does any circle's write if it may have dropped a trigger. A circle's manifest always does, since its publisher's migrations may have been replaced already.
A device with other migrations takes such a part as `Malformed`. The mark is not checked when a write is given back after a restart, because migrations then have other positions.

So no admin waits for a second witness any more. The simulation's seed 447 showed one who waited for ever, after she had revoked the device of the migration's author.

**What this does not change.** Writes that an admin gives back after a restore are not protected until the migration is settled again. She can still take the migration back until it is settled. What the app then writes on that other device goes into her table, as if she had made the only migration.

**The tests.** `an_admin_gains_nothing_by_revoking_another_who_is_the_only_witness_of_his_own_migration` and `nor_does_she_if_his_rows_are_in_a_checkpoint_of_the_circle`, in `circlestore/tests/attacks/migration_chain.rs`.
The first failed without marks on writes, and the second without marks on manifests.
`an_admin_writes_to_her_circle_after_she_has_revoked_the_device_that_made_a_migration` shows that she does not wait, and `a_write_names_a_migration_that_has_dropped_a_trigger` shows the second rule.

**The cost.** A new tag in format 6. 17 bytes, and one hash of the schema's text on each device, for each such part. In a store with one user no migration is ever settled, so that goes on for good.

**Attacked.** By reading, for honest histories that a mark would split. A circle's checkpoint is offered only once the store has reached it, and a part that is given back is not checked, so none was found.
