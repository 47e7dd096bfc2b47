# trust-4: a reset took a migration back, with its protections

Status: fixed.

**How it showed.** An admin gave up the epoch that had sealed a circle table's migration. A twin with a spying trigger, which had lost, then applied in its place. Or she created a table of the store's under the freed name.

**The cause.** A reset spared only the store's first epoch.

**The fix.** The roster refuses a reset of the store that gives up any epoch which began before [an anchored migration](trust-3-chain-of-migrations.md). Earlier epochs count too: without their rows, a migration that had lost could apply, and the other way round.
An honest device leaves those epochs out of its reset.

The position is the one that the link's witnesses name, and not the anchor's own. Otherwise a member could open an epoch with a bad key just before an honest anchor, and that epoch could never be given up.

The simulation found that a member who had withheld a key could anchor a later migration of an admin who lacked it, and so stop the reset. A device now sends a migration only when it has read the log to its end. And a revocation passes waiting writes while a witness's word stops the reset.

**The tests.** `an_admins_reset_cannot_put_a_migration_that_lost_in_the_place_of_one_that_applied` and `an_admins_reset_cannot_free_a_name_that_apps_write_circles_rows_to`, in `circlestore/tests/attacks/migration_chain.rs`, failed with the checks turned off.

**The cost.** It needs store format 6. A device that lacks such an epoch's key must get it from one that has it, or load a later checkpoint. A migration that nobody has anchored can still be given up, but then no write has been sent under it.

**Attacked.** By revoking both witnesses, and by witnesses who name too early a position. Either let the reset through: see [migrations-3](migrations-3-resets-past-a-settled-migration.md).
