# check-1: a migration that loses is called `Malformed` in the audit and in the conflicts

Status: open.

**How it showed.** [The promise check](../deploy/promise-check/README.md) had two admins queue one migration. The loser's outbox and every device's events said `SchemaChanged`. `circlestore log` said `Malformed`,
and every device had a conflict of that name under the honest admin's. A migration that loses as `UniqueTaken` fares alike. No row is harmed. It breaks P23, P40 and P41.

**Cause.** `sync/receive/writes.rs` folds a malformed part in place of any migration that has lost, and the audit reads that loss back.

**Fix.** None has been tried. The loss should be kept under its own name. Conflicts are in the store's digest, so that is a rule of format 6.

**Test.** `an_audit_lists_a_migration_that_lost_under_the_name_of_its_loss`, in `crates/circlestore-cli/tests/end_to_end/audits.rs`, is expected to fail.
