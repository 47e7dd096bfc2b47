# admitted-9: one write to the store had three outcomes, by its author's circles

Status: fixed.

**How it showed.** Deleting a patient and inserting her again left the circles' notes if an outsider did it, deleted them for good if a member did, and failed for a read-only member.

**Cause.** The cascade ran in the writer's circles. Since the parent was back at the commit, the write carried those deletes as her own.

**Fix.** What a delete action that began in the store does to a circle's row is never sent (`capture/into_circles.rs`). Each such action is noted where a savepoint takes it back. At the commit it is undone: the row is as it was if its parent is back, and otherwise readers set it aside. The writer's own changes to a row that stays are sent.
The guide and the simulation's checker no longer allow the old outcome.

**Test.** The tests in `crates/circlestore-rows/tests/fold/insiders.rs`. One makes 3,000 random transactions as an outsider and as a member, and requires the same parts. A write with no part for a circle cannot be refused for being read-only in it.

**Cost.** No format changes. A member's transaction sees the rows go, and its commit shows them again.

**Attacked.** 3,000 random transactions mixed a member's own changes to a circle with deletes, replaces and savepoints in the store. Her part for the store was always the outsider's, and carried no action. Her own NULL after an action was lost: [fold-4](fold-4-own-null-is-not-sent.md).
