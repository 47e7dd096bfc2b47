# outbox-1: a write's own cascade took the rows that it had written

Status: fixed.

**How it showed.** Ben added a page to one folder and deleted another, into which Ann had meanwhile moved the first. His write was `applied`, and the page was in no table, conflict or record of deletions.

**Cause.** A cascade removed a child without asking whether the same part had written it.

**Fix.** From format 6 such a part loses as `ParentMissing`, so its content is a conflict. Only the orphan rule may still take such a row, and it sets it aside. That rule is off on the author's device, so a spanning write goes out withdrawn.
The simulation's oracle has the rule, and now requires a conflict for every inserted row that is gone after an applied write.

**Test.** `from_format_6_a_write_loses_if_its_own_delete_comes_to_reach_a_row_that_it_writes`, which crosses from format 5, and the test after it, in `crates/circlestore-rows/tests/fold/kept_writes.rs`.

**Cost.** A rule of format 6. A store of format 5 keeps the old outcome until it is raised.

**Attacked.** Eight random histories were written in format 5 by the program from before this fix, with cascades, upserts and undos. New devices replayed each to the same rows, conflicts and digests, and went on agreeing across a raise. The simulation now also requires a conflict for every updated row that is gone after an applied write.
