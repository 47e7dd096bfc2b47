# A spent budget for changes of members holds up all of a device's writes

Status: open.

**How it shows.** A write stays `pending` until the next day, behind a change that is `OverBudget`.

**Cause.** `SendPlanner::plan_over_budget` lets only removals and revocations pass.

**Not fixed.** A write should pass held-back changes, unless one concerns an audience that it touches, or takes a right away.

**Test.** `a_spent_budget_for_changes_of_members_holds_up_no_write`, in `attacks/budgets.rs`, is expected to fail.
