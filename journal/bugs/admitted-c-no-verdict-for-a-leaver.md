# A saved write had no verdict if its author was removed while the circle loaded

Status: fixed.

**How it showed.** A device sent a write while its circle was reloading. Its user was removed before the load had ended. The write stayed `saved` with `NoVerdict`, although each write is promised a verdict.

**Cause.** Only a fold of the circle gives the verdict. A device fetched no history for a circle from which it had been removed, and erased the circle's keys when it reached the removal.

**Fix.** If such a verdict is awaited, the store waits before the removal, whether a block or a load would pass it. The device loads the circle that far, which a relay has always allowed a former member, and then goes on and purges it
(`sync/load/last_verdicts.rs`). So a device that has passed a removal still holds nothing of the circle.

**Tests.** `a_saved_write_gets_its_verdict_although_its_author_is_removed_while_the_circle_loads`, which fails without the fix, and `a_purge_does_not_wait_for_a_verdict_whose_writes_the_relay_no_longer_gives`. Both are in `crates/circlestore/tests/attacks/last_copies.rs`.

**Cost.** The store, and with it this purge and later ones, waits for one load of the circle, which is in view for a moment. A dishonest relay can draw that out by sending the writes slowly, as it can by withholding the block with the removal.

**Limits.** The verdict cannot be had if the device never got a key that the fold needs, or has been revoked. Nor can it if the circle's writes have been trimmed and the device has not downloaded a checkpoint, since a former member is offered none.
The device then lacks what decides the write, and must not be given it. It purges at once, and the write ends with `NoVerdict`.

**Attacked.** A relay that never answered for the circle's writes stopped the whole store, and the purge, for good. One whose history is damaged could do that without meaning to.
The wait now ends once it has got no further for five minutes on one connection, or on 16 connections. The write then ends with `NoVerdict`.
`a_removed_author_purges_although_a_relay_never_sends_her_the_writes_for_her_verdict` failed without that. The verdict still came after a short stall, after kills, and when the store was reset at the same time.
