# migrations-3: a reset could still take back a migration that two users had witnessed

Status: fixed.

**How it showed.** The relay took a reset of the epoch that had sealed a migration, once both witnesses' devices were revoked. And members wrote under a migration that an admin and her second user had placed at position 1, where it stopped no reset.

**The cause.** Only the positions that enrolled witnesses had named stopped a reset, and nobody checked them.

**The fix.** A link is settled only when two users name the same position, and that position then stops resets for ever. Until then further users can witness it. A device sends no write under a link that is settled too early, and refuses a checkpoint that places the migration later.

**The tests.** `revoking_both_witnesses_of_a_migration_does_not_let_a_reset_take_it_back` and `no_write_goes_out_under_a_migration_that_its_witnesses_place_too_early_to_stop_a_reset`, in `circlestore/tests/attacks/migration_chain.rs`, failed without the fix.

**The cost.** A rule of format 6, with no new field. Two users who agree on too late a position, before two honest ones agree, keep the epochs up to there from being given up.

**Attacked.** Only read: how a link is settled, what then stops a reset, and that a link which is settled too early does not stand for its migration. Nothing was found.
