# An item that was shown as `rejected` applied later

Status: fixed.

**How it showed.** A write was rejected because its circle was closed. The circle was reopened, a backup that held the write was restored, and the write applied. So did a rejected invite, once its author was an admin again.

**Cause.** A rejection left no trace in the log, and each copy judged by the rights of the moment.

**Fix.** It has three parts.

- Where the rosters keep the cause, every copy reaches the same answer from them. A write is rejected if its circle was closed, or its author removed or made read-only, at any time since it was made (`cause_to_reject` in `sync/send/plan.rs`).
- The rosters do not show why a change of members failed, and a snapshot forgets who was read-only. For those, and for a migration, the device first logs a `RejectionNotice` in the store (`sync/send/rejections.rs`). The notice's id is the item's,
  encrypted under the device's seed and the reason, so a receipt is enough to find both. At first it was only masked, and a relay could have forged the receipt for any write that it had been sent. Every copy under that id hears of the notice before it can add an entry, and rejects the item. One notice covers a run of writes that have the same cause.
- A copy under another id need not hear of it. So if another id was enrolled since the item was made, and is still good, the item ends `unknown`. So it does if the notice may be among [forgotten receipts](gap-1-change-sent-again.md).

**Tests.** Those whose names start with `a_backup_does_not_send`, in `crates/circlestore/tests/attacks/outbox.rs` and the simulation's `regressions/returns.rs`. The two for a change of members and for a forgotten cause were expected failures before the notice.
The simulation requires a cause for each notice, and that the item never follows it.

**Cost.** A new kind of write in format 6. Such a rejection takes a round trip, a small entry that every device reads, and an open epoch of the store. Members can see that a device had something rejected.
A write that is made offline is rejected, with its content, if its circle is closed and reopened before it is sent. So is one whose author ceases to be a manager, since that goes by way of read-only.

**Limits,** most of which [K19](K19-a-backup-sends-a-rejected-item.md) has ended. There is no notice in a store of format 5. There is none either if the relay refuses it for a budget, or again and again, since the removals behind the item must not wait for that. Nor is there one for an item that is rejected while entries are given back after a restart.
A dishonest relay can call a notice saved and drop it. In each of these cases a backup can still send the item.

**Attacked.** The first part was attacked before the notice was built. That found the forgotten time as a read-only member.
The encrypted id was attacked by reading, and no way to make one was found. A relay can still give a false receipt for a notice that it has been sent and has not logged, as it can for any entry.
The notice held with its receipt lost, the right given back, and a backup that had only part of the run of writes: see `a_notice_whose_receipt_is_lost_…`. Two more limits were found by reading, and not staged.
A notice is not given back after a relay is restored, so a backup of the device can then send the item. And with three copies, a notice's receipt can overtake the news that one of them has taken a new id.
