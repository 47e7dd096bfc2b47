# sim-18: writes that had to be withdrawn went out one to a round trip

Status: partly fixed.

**How it showed.** Seed 208320 at 488c0a22. A device on a slow link needed the whole minute after the last fault to drain about 280 items. Nothing was lost, and no verdict was wrong.

**Cause.** A spanning write that no longer holds goes out withdrawn. The device first waited for the verdicts on all its earlier writes, since one of them may lose and so let this one hold.
It did so even when those had gone out withdrawn too, and could change no row.

**Fix.** Such a write does not wait if every undecided write before it is out of the rows and has gone out withdrawn, and if it builds on none of them (`fails_behind_withdrawn_writes` in `sync/send/plan.rs`).
It is then judged on the confirmed rows alone, as the first of an outbox is.

**Tests.** In `crates/circlestore/tests/attacks/withdrawals.rs`. `withdrawn_writes_that_follow_each_other_go_out_together` fails without the fix.
`a_write_is_not_withdrawn_while_an_earlier_one_that_holds_has_no_verdict` shows the wait that stays. The seed means another run by now, and it held before the fix. So it is not known how much of its minute the fix would have saved.

**Cost.** A run of writes is judged at one position, where each used to get a look of its own. One that another device's write would have let hold a few round trips later now loses. Its content is a conflict, as before.

**What remains.** Each write that may apply, and that lies between two such writes, still costs a round trip. So does one that builds on an undecided write. Not to wait there would withdraw writes that could have applied.
`withdrawn_writes_go_out_together_although_writes_that_hold_lie_between_them`, in the same file, is expected to fail.

**Attacked.** Staged: a write's first try arrives after the keys have been taken and freed again, ahead of a run of withdrawals. Its guard fails, so no reader takes it.
Only read: refusals, budgets and copies of the device. The shortcut can only lead to a withdrawal or a wait, never to a write that applies. Nothing was found beyond the cost above.
