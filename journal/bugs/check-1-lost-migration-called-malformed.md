# check-1: a migration that loses was called `Malformed` in the audit and in the conflicts

Status: fixed.

**How it showed.** [The promise check](../../deploy/promise-check/README.md) had two admins queue one migration. The loser's outbox and every device's events said `SchemaChanged`. `circlestore log` said `Malformed`,
and every device had a conflict of that name under the honest admin's. A migration that lost as `UniqueTaken` fared alike. No row was harmed. It broke P23, P40 and P41.

**Cause.** `sync/receive/writes.rs` folds a malformed part in place of any migration that has lost, and the audit read that loss back.

**Fix.** The conflict and the record of the loss now get the true name, and checkpoints carry it. Both are still hashed as `Malformed` (`state/lost_migrations.rs`).
A copy of a table can break two rules in different rows, and SQLite reports the one that it meets first, by rowids that each device chooses. So a migration that has failed on rows is run once more on sorted tables, for its name.
That leaves one that is too costly and also breaks a rule. Two devices can give it different names, both true, and they must not diverge for it, so the name stays out of the digest.

A new migration asks for this by a mark in the first four bytes of its salt, so a log that exists replays to the same conflicts. A new variant of the terms would have made an earlier reader of format 6 refuse every migration.

**Tests.** `an_audit_lists_a_migration_that_lost_under_the_name_of_its_loss`, in `crates/circlestore-cli/tests/end_to_end/audits.rs`, and `a_migration_that_loses_to_a_row_is_not_called_malformed` in `attacks/admin.rs`.
Both were expected to fail before. `the_name_of_a_migrations_loss_is_in_checkpoints_and_in_no_digest` and the test after it are in `crates/circlestore-rows/tests/fold/checkpoints.rs`.

**Cost.** A migration that fails on rows takes about twice as long. Checkpoints of format 6 have two new forms of record. The salt has 96 random bits in place of 128. The publisher of a checkpoint can misstate why a migration lost, but not whether it did.
A store in format 5 still says `Malformed`, and so does a migration that was made before this fix.

**Attacked.** Seven migrations were made to lose: to a unique index, a `CHECK`, a `NOT NULL`, several rules at once, a reference, an overflow and another migration. The outbox, the audit and the conflicts of four devices gave one name each time.
The conflict could be dismissed and not restored, and the digests agreed.
