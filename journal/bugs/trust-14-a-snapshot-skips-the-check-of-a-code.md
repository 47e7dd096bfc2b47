# trust-14: a relay got past what a code knows of its store, by a snapshot

Status: fixed.

**How it showed.** A code names the store's custodian and its migrations. A relay showed the code the true roster, and kept the join. It then showed the new device a snapshot by the founder, which had that join and a false custodian.
The device took it, and would have wrapped the keys of its circles for her.

**Cause.** The second check of the code ran when the device read its own join. A snapshot takes the place of that entry.

**Fix.** The check runs at the device's first welcome, before it sends anything (`Enrolment::check_welcome`).

That mends an honest case too. A join that had been cut short was finished with a second link, made after a migration. The first join lies before that migration, so the device failed with `RelayTampered`.

**Tests.** `a_relay_cannot_get_past_what_a_code_knows_by_a_snapshot_that_lists_the_new_device` and `a_second_link_accuses_no_relay_of_hiding_a_migration_that_came_after_the_first_join`, in `attacks/second_joins.rs`. Both fail without the fix.

**Cost.** None.
