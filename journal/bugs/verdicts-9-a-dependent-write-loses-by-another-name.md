# verdicts-9: a write that lost for two reasons is restored onto the winner's row

Status: fixed.

**Found by.** Independent testing of verdicts.

**How it showed.** A dose of Cleo's warfarin became one of Ben's paracetamol.

**Cause.** A restore checks earlier writes only for conflicts named `DependsOnLostWrite`.

**Fix.** From format 8 a part's conflicts have that name whenever it is true, whatever the verdict is called.

**Test.** `attacks/lost_predecessors.rs`, `a_write_that_builds_on_a_lost_one_is_not_restored_whatever_else_it_lost_for`.

**Cost.** None measured.
