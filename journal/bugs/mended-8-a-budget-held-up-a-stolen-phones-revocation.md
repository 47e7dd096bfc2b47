# mended-8: a budget held up a stolen phone's revocation

Status: fixed.

**Found by.** Independent testing of the fixes.

**How it showed.** A user's surplus devices were suspended. His revocation of one waited as `OverBudget`, an admin reinstated them all, and the stolen one read on.

**Cause.** The second attempt at [admitted-aa](admitted-aa-a-run-of-revocations.md) took a suspension to be sure to last.

**Fix.** That attempt is undone.

**Test.** `a_thief_cannot_spend_the_budget_to_put_off_the_revocation_by_a_user_with_many_devices` covers budgets. No code is left that this case could test.

**Cost.** admitted-aa is open again.
