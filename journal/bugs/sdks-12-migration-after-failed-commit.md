# sdks-12: a DB-API commit raised, and its migration applied later

Status: fixed.

**How it showed.** With the relay down, `DROP TABLE` and `commit()` raised `RelayUnreachable`. The table was dropped at the next sync.

**Cause.** The migration was queued before the first contact with a relay, and any failure of the sync was passed on.

**Fix.** It syncs first, and queues nothing if that fails. Afterwards the only outcomes are the verdict, and `WaitTimeout`, which says that the migration is still queued.

**Test.** `test_a_commit_that_finds_no_relay_leaves_no_migration_behind`. No test loses the relay between the two steps.

**Cost.** One more round trip for each migration.

**Attacked.** A relay that was killed between the two steps gave `WaitTimeout`, with the migration pending. Other slips around changes to the schema are [sdkhunt-4](sdkhunt-4-dbapi-transactions.md).
