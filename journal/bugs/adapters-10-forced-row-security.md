# adapters-10: under forced row security, deleted rows stayed in the PostgreSQL copy

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** The feed moved its cursor, and a lost circle's rows stayed.

**Cause.** PostgreSQL filters a `DELETE` by the policies, with no error.

**Fix.** Each transaction sets `row_security = off`, which makes that an error.

**Test.** `forced_row_security_stops_the_copy_and_keeps_no_deleted_row`, in `cluster/feeds/shared_database.rs`. Only the tester's script was seen to fail.

**Cost.** A table with forced row security now needs a role with `BYPASSRLS`, even if its policies let that role do everything.
