# migrations-6: a migration between a restore and its restart displaces the lost ones

Status: partly fixed.

**How it showed.** A restore lost a migration that added `currency` and turned dollars into cents. Before the restart, an admin's device that had not read it logged one that added `shelf`.
The writes that were given back then put `EUR` in `shelf`, and cents in a column of dollars.

**The cause.** Writes name columns by number, and the later migration took the lost one's numbers. And since [rows-5](bug-rows-5-migration-for-another-schema.md), the lost migration loses on the changed schema.

**What is fixed.** A restored relay [takes no migration](bug-review-6-before-the-restart.md) until the restart has brought the lost ones back. That removes the cause, unless its folder was only copied back or the restarting device lacks them.

For those cases, a device that rewinds keeps what each migration had added and converted (`rows/src/schema/migrate/meanings.rs`). If another has since taken a lost one's place, a write that depends on either is given back as withdrawn. One that was still pending is sent so. It loses as `SchemaChanged`, and its values stay in the conflicts.
The same statements, queued again, count as the same migration.

**What is not,** in those cases.

- The lost migration does not come back, even behind one that has nothing to do with it, as it did in format 5. Applying it to a schema that it was not written for is rows-5 again, which needs no restore and was judged worse.
- A pending write is not checked if it is sent before its device has read the other migration.
- A spanning write whose parts different devices give back can lose in one part alone. And its conflicts show each value under the name that its number has now.

**The tests.** `a_write_that_is_given_back_loses_if_another_migration_has_taken_the_place_of_the_one_it_needs`, in `circlestore/tests/attacks/migration_chain.rs`, failed without the fix. So did `a_pending_write_loses_if_another_migration_has_taken_the_place_of_the_one_it_needs`. `a_restored_relay_takes_no_migration_in_the_place_of_a_lost_one` shows the gate. `a_lost_migration_comes_back_behind_one_that_has_nothing_to_do_with_it` is expected to fail.

**The cost.** Two more records in a folder of version 6, after a rewind. Those writes must be typed in again.
