# check-3: after a restart, a circle's writes came back behind the store's deletes

Status: fixed.

## How it showed

After the backup, Ben added a medicine for bed `b1` to his circle. Ada, an admin outside it, then deleted that bed and gave its key to another patient. The medicine was set aside, as it should be.
After a restore and a restart it was a live row on the other patient's bed. Rows that had left a parent were set aside with it, nulled references came back, and writes that had applied lost.

## The cause

The restarting admin gives back the store's writes first, and has none of the circle's. Those were then folded against the store as it had become.

## The fix

A first fix had each returned write name the parents that had been replaced since. That stays, but no rule for one write can help where the delete has reached a row before the write arrives.
So in format 6 a member now **corrects** her circle, once the log has all the writes to it that she had read.

- When her device rewinds, it keeps the circle's conflicts beside its rows, and notes which deletes they have had. They then follow every new write and every new delete.
- She compares them with the circle and sends the difference: conflicts to file, rows, and conflicts to dismiss. In that order no row is ever without a copy in the log.
- A row stays as the log has it if a new write has deleted it or made a lost write to it lose, or if a member who had read further has dealt with it. So do its parents and children.
- She marks a write that she gives back as **undisputed** if no new write has touched its rows. The fold then does not let it lose for what only the order can have changed, so its verdict stays.

Any member may send a correction, since the manager may never return. Only a manager's is exempt from the write rules.

Taking the store's deletes back in the fold was not built. A nulled reference and a set-aside row's version are in no state, readers have pruned different amounts of history, and conflicts can only be removed a whole write at a time.

`tests/attacks/restart_histories.rs` plays generated histories with and without a restore, and compares rows, conflicts with their parents, and the number of lost writes. They have both delete actions, reused and updated keys, moves, `first` and `sum`
columns, undos, restores and dismissals. Its tests vary who had read how far and who returns, and add a restated store, new deletes and a second restore. `RESTART_SEEDS` sets how many seeds each runs.
`restart_corrections.rs` has what a correction must leave alone, and `restart_order.rs` the first cases.

## What it cost

Two new tags in the store's format, and a relay now takes a `Restated` write from any member of a circle. The folder keeps a copy of the circles' conflicts and the keys of the store's deletes.
A device compares each of its circles in memory at least once after a restart. None of that was timed.
A corrected row has a new version, so a pending strict write to it, or one that sets a `first` column, loses and becomes a conflict.
While a restart is open, [a dishonest member](../../docs/internals/security/relays.md) can file rows that she may insert as set aside by another's write.

## What it does not reach

A circle keeps the first fix's result, with the rows in question as conflicts or under the newer parent, in the cases that [the limits](../../docs/operating/restoring.md#limits) list: no member returns before the restart ends, a write of the circle never comes back,
a migration has rewritten a table meanwhile, or the log has been trimmed past the restart. Another author's row under a write rule waits for a manager.

A write that is still in its author's outbox names its parent by key, like any write that is made offline.
A device whose own reference history had been pruned into the lost part tells old deletes from new ones by their order. No test has that case.

**Attacked.** With generated histories in which devices and the relay crash, devices give back at the same time, the lost part has a migration, and a second backup is made in the middle of the restart. They found [restart-3](restart-3-a-correction-repeats-an-undone-delete.md), [restart-4](restart-4-restated-rows-hide-a-delete.md) and [restart-5](restart-5-a-lost-write-meets-a-row-that-should-be-gone.md), which are fixed.
