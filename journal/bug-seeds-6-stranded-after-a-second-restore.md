# After a second restore, a manager's device never became current

Status: open.

**How it shows.** Seed 410346 at c458e5e4. The relay is restored twice, with migrations in the lost parts. After the second restart the admin's device and the manager's each anchor a migration. The manager's then stays `Working` and sends nothing more.

**Cause.** Not traced. Giving back waits without end while the device's schema is `Unsettled` or `Contradicted` (`sync/restart/giving.rs`), and that is the first thing to check.

**Test.** None is staged yet. `RESTORE_SEEDS` in [the guide to testing](../docs/internals/testing.md) runs that story alone.
