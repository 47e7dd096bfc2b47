# A spent budget for changes of members held up all of a device's writes

Status: fixed.

**How it showed.** A write stayed `pending` until the next day, behind a change that was `OverBudget`.

**Cause.** Only removals and revocations passed an item that a budget held back.

**Fix.** The first unsaved write passes held-back codes, and changes that create, rename, confirm or add to circles that it does not touch. It passes no change that takes a right away, and no write or migration.
A write that needs a new epoch still waits, since an opening is charged to the same budget.

**Tests.** `a_spent_budget_for_changes_of_members_holds_up_no_write` and `a_write_passes_no_held_back_change_of_its_own_circle_and_no_earlier_write`, in `attacks/budgets.rs`.

**Cost.** Such writes go out one at a time. Promise 5 orders writes among themselves, and that holds.

**Attacked.** The attack ran writes past 50 held-back circles, then renewed the budget and went on with the device and with backups from before and after. Everything applied once, and the write to a held-back circle waited.
