# rows-2: a process missed a migration that another had applied

Status: fixed.

**How it showed.** With two processes on one folder, a migration that only converts circles' rows went unnoticed by one. Its later write of 500 was
converted again, and everyone read 500,000.

**Cause.** A connection loads the schema again only when SQLite's schema counter has moved, and such a migration runs no DDL.

**Fix.** Every commit that has changed the schema in any way moves the counter (`Rows::announce_schema_change`).

**Test.** `a_write_is_not_converted_by_a_migration_that_another_process_had_applied`, in `crates/circlestore-cli/tests/end_to_end/sharing.rs`.

**Cost.** Two more statements in such a commit.

**Attacked.** The attack ran an open shell while another process applied the conversion, from the log and with a checkpoint on offer, plain and encrypted. The later write was not converted, on a newcomer either.
