# migrations-6: a migration between a restore and its restart displaces the lost ones

Status: fixed by [resuming](../resume.md), within limit A. Such a write is listed, and not sent. A scene in `circlestore-sim/src/restoring/scenes.rs` stages it. The rest of this page is about restarts, which are deleted.

**How it showed.** A restore lost a migration that added `currency` and turned dollars into cents. Before the restart, an admin's device that had not read it logged one that added `shelf`.
The writes that were given back then put `EUR` in `shelf`, and cents in a column of dollars.

**The cause.** Writes name columns by number, and the later migration took the lost one's numbers. And since [rows-5](rows-5-migration-for-another-schema.md), the lost migration loses on the changed schema.

**What is fixed.** A restored relay [takes no migration](review-6-before-the-restart.md) until the restart has brought the lost ones back. That removes the cause, unless its folder was only copied back or the restarting device lacks them.

For those cases, a device that rewinds keeps what each migration had added and converted (`rows/src/schema/migrate/meanings.rs`). If another has since taken a lost one's place, a write that depends on either is given back as withdrawn. One that was still pending is sent so. It loses as `SchemaChanged`, and its values stay in the conflicts.
The same statements, queued again, count as the same migration.

A write that has waited for a lost migration in vain is withdrawn too, since another may take that place before the write lands. Before, one that counted on a conversion even applied, in the wrong unit.
A giver awaits a migration's verdict before she judges the writes behind it. If she has only some parts of a spanning write that followed a lost migration of a circle's table, she withdraws it, so that it loses whole (`sync/restart/meanings.rs`).

**What is not,** in those cases.

- The lost migration does not come back, even behind one that has nothing to do with it, as it did in format 5. Applying it to a schema that it was not written for is rows-5 again, which needs no restore and was judged worse.
- A write that does not count on a lost rewrite still says that it has seen one. If an admin rewrites that write's table after the check and before the write lands, its values are not converted.
- Conflicts show each value under the name that its number has now.

**The tests.** `a_write_that_is_given_back_loses_if_another_migration_has_taken_the_place_of_the_one_it_needs`, in `circlestore/tests/attacks/migration_chain.rs`, failed without the fix. So did `a_pending_write_loses_if_another_migration_has_taken_the_place_of_the_one_it_needs`. So did `a_write_loses_if_it_goes_without_the_lost_migration_that_had_converted_its_column` and `a_spanning_write_loses_whole_if_another_migration_has_displaced_the_one_that_its_circle_needs`. `a_restored_relay_takes_no_migration_in_the_place_of_a_lost_one` shows the gate. `a_lost_migration_comes_back_behind_one_that_has_nothing_to_do_with_it` is expected to fail.

**The cost.** Three more records in a folder of version 6, after a rewind. Those writes must be typed in again. A spanning write can lose although its circle's part did not need the migration.

**Attacked.** By reading, and with generated histories whose lost part adds columns. That found the write in the wrong unit, and [restart-1](restart-1-a-restart-waits-for-a-witness.md). The later fixes were read again, and a third of over a thousand more generated histories had a lost migration. That found nothing new.
