# A member can hold up the store's writes by revoking her own devices one by one

Status: partly fixed.

**How it shows.** Each of up to 99 revocations closes the store's epoch, and writes to the store wait while the next key is wrapped for every device. A manager or a keeper could also hold up another user's outbox by false reports.

**Fix.** Relays [no longer take reports](user-limits.md), so the second is gone.

**What is left.** The run of revocations, for which no fix has been built. A relay cannot tell her from a user whose thief has spent her budget by the same revocations, and whose last one must not wait.
It loses nothing, her daily budget keeps her from repeating it that day, and revoking her ends it.

**Test.** `a_member_cannot_close_the_stores_epoch_once_for_each_of_her_devices`, in `attacks/budgets.rs`, is expected to fail.
