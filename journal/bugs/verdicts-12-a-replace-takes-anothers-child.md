# verdicts-12: a `REPLACE` deletes a child that has another parent by then

Status: fixed.

**Found by.** Independent testing of verdicts.

**How it showed.** Both writes applied, and the bed was gone.

**Cause.** Its actions travelled as plain changes.

**Fix.** Any write that sends an action is strict. Its conflicts still list those children, and a restore changes them as listed. Leaving them out would give them to the replacement.

**Test.** `attacks/lost_predecessors.rs`, `replacing_a_parent_reaches_no_child_that_has_another_by_then`.

**Cost.** Such a write also loses to any other change to its rows.
