# fold-4: a member's own NULL was taken for a delete action, and was not sent

Status: fixed.

**How it showed.** A transaction deleted a patient, set a note's reference to NULL and inserted the patient again. It was `applied`, and the note still referenced her.

**Cause.** The delete had already nulled the reference, and such actions are [taken back at the commit](admitted-9-delete-and-insert-again.md). SQLite's hook does not say which columns an update names, so the app's statement left no trace.

**Fix.** Once such an action has run, the authorizer reports the columns that each later statement sets. An action on a column that the app has since set in that row is not taken back.

**Test.** `a_reference_that_a_member_nulls_herself_stays_null_when_its_parent_is_put_back` in `crates/circlestore-rows/tests/fold/insiders.rs`.

**Cost.** The rest of such a transaction compiles each statement anew. If two of a statement's triggers update one table, each counts as setting the other's columns.

**Attacked.** The attack ran the member's NULL by a row value, an upsert, REPLACE, UPDATE FROM and after another value, and rolled back or matching no row. A newcomer had the right reference in all nine.
