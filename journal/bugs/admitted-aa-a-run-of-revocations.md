# A member can hold up the store's writes by revoking her own devices one by one

Status: partly fixed.

**How it shows.** Each of up to 99 revocations closes the store's epoch, and writes to the store wait while the next key is wrapped for every device. A manager or a keeper could also hold up another user's outbox by false reports.

**Fix.** Relays [no longer take reports](../user-limits.md), so the second is gone.

**What is left.** The run of revocations. A relay cannot tell her from a user whose thief has spent her budget by the same revocations, and whose last one must not wait.
It loses nothing, her daily budget keeps her from repeating it that day, and revoking her ends it.

**What was tried.** A relay was changed to let a revocation past a spent hourly budget only if it left its user with at most four devices and codes. That stopped the run.
But a thief could then spend the budget, and the revocation of the stolen device by a user with more devices stayed pending for the rest of the hour. That trades secrecy for availability, so it was left out.
Any rule that delays a revocation fails in this way, since each step of the run is what some victim would send. What remains is to have a revocation and its opening admitted together, which a thief could keep stale by changing the list of devices.

**Tests.** `a_thief_cannot_spend_the_budget_to_put_off_the_revocation_by_a_user_with_many_devices` guards against such a rule. `a_member_cannot_close_the_stores_epoch_once_for_each_of_her_devices`, in `attacks/budgets.rs`, is expected to fail.

**Attacked.** The daily bound held in a staged case. With her budget spent, a member got no further link or paper key to revoke (`a_member_who_has_spent_her_budget_gets_nothing_more_to_revoke`).

**A second attempt, undone.** This is K60 and L23. Past her hourly budget, a revocation first suspended all but six of her devices and codes, in one change. With 30 paper keys she closed the epoch 7 times, not 30.
Revoking a suspended one then waited for the budget. That caused [mended-8](mended-8-a-budget-held-up-a-stolen-phones-revocation.md), a leak, which is worse than this stall.
