# apps-9: references were listed under a name that their table no longer had

Status: fixed.

**How it showed.** One migration renamed a table and then rebuilt it. The references to it held, but `pragma_foreign_key_list` and `sqlite_schema` gave its old name on every device. So a tool that reads the schema looked for a table that was not there.

**Cause.** Devices rename a replaced table without letting other definitions follow, since it ends under a hidden name. They did so for each of its renames in that migration, also for the one to the name that its successor keeps.

**Fix.** Definitions follow it up to that name (`leave_references_alone` in `schema/migrate/succession.rs`).

**Test.** `references_are_listed_with_the_new_name_of_a_table_that_was_renamed_and_then_rebuilt`, in `rows/tests/fold/rebuilds.rs`, failed without the fix.

**Cost.** None. No verdict reads those definitions. A device that has already run such a migration lists the old name until the referencing table is rebuilt.

**Attacked.** Staged with six orders of renames and rebuilds in one migration, among them a rename and back, and two rebuilds. Each listed the right name, also on a device that joined later, and a late delete cascaded in the store and in a circle.
