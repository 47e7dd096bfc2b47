# last-3: the restarting admin's unanswered write comes back ahead of earlier ones

Status: fixed by [resuming](../resume.md), within limit A. Nothing up to the cut changes its order. A scene in `circlestore-sim/src/restoring/scenes.rs` stages it. The rest of this page is about restarts, which are deleted.

**How it showed.** In the promise check's seed 7815, a member set a store row's label at position 458, and an admin set it at 466. Neither got a receipt, and neither had read the other's write. Several other devices had read both, and showed the admin's value.
That admin had read up to 450, and restarted the store. Both writes came back as `applied`, but every device ended with the member's value. No conflict lists the admin's.

The store was not busy, so this is not what remains of [returns-1](returns-1-unread-store-writes-come-back-out-of-order.md). The result is one that the two writes could have had at first, but it is not the one that the other devices had seen.

**Cause.** The admin's device holds its write as pending, and cannot tell that the lost log had it. It sends the write after its restart, before any device that knows the first order has given back the earlier one.

Any other device can do the same with a write that got no receipt.

**Fix.** No device can know whom to wait for, so the outcome is mended afterwards. A device that rewinds notes the order of the store's latest writes that had applied. Once it has given back what it has, it compares that with the restored log's order (`sync/restart/reordering.rs`).
If a column with no merge rule shows the value of a write that has come back behind a later one, the device writes the later value again (`capture/reordering.rs`). It does not if any other write has set the column since, or if the later write has lost this time.

That is an ordinary write in the device's outbox, one for each row. So no relay or reader has a new rule, and nobody has a new right. It is strict, so it loses to a new write that gets ahead of it, and then leaves no conflict and no item in the outbox.
A device that had read further corrects one that had read less, whichever returns first.

**What remains.** The first case and the two inserts are staged, and the others follow from the code.

- The older value stays unless a device returns that has kept both writes, and whose user may write the row. In a table that only admins write, that is an admin's.
- It stays if that device has missed a write to the store since the two came back, since that could have chosen it.
- It stays if the restore has lost an earlier restart, and every such device had read that restart.
- It stays if a migration that changes rows has followed the two. `a_value_is_put_back_although_a_lost_migration_has_converted_it` shows that, and is expected to fail.
- It also stays if a new write changes another column of the row just before the value is put back. Nothing is tried twice once all the lost writes are in.
- Only updates are put right. Two inserts or two claims that change places get each other's verdicts, and the loser is a conflict. An update that comes back ahead of its row's insert is a conflict too.
  The promise check's seed 7911 showed this, as P82. A member's insert had applied at position 436, and her outbox said so. The restarting admin had read up to 432, and her unanswered insert of the same key had lost at 469.
  After the restart the admin's applied, and the member's lost as `DuplicateKey`, with its part in a circle. `an_insert_that_had_lost_loses_again_although_its_author_had_no_receipt` shows it, and is expected to fail.
  There her insert reaches a copied-back relay ahead of her restart. `an_unanswered_insert_that_is_sent_after_the_restart_loses_again` has it follow the restart, and is expected to fail too.
- While the write is on its way, new writes can change the column and change it back to the older value. In a table without versions it then applies, like any strict write.

**Why the fix is kept.** It has caused order-1, large-3 and large-4, and through large-3's fix [large-5](large-5-a-restating-replaces-a-value-that-was-put-back.md). So generated histories were run with it, and with no value put back.
In each, six devices update two rows, mostly the same one. Three or four make a write that gets no receipt, having read none of the others. In half of the histories an admin's device can forget the writes that it has kept.
After the restore the devices return in a random order, and make a few new writes. A value counts as wrong if it is not the first log's last one, or that of a new write on top of that. Each history ends with four values.

| after the restore | histories | wrong with nothing put back | wrong with the fix | wrong only with the fix |
| --- | --- | --- | --- | --- |
| one restart | 333 | 144 | 71 | 0 |
| a second restart | 333 | 111 | 40 | 0 |
| a second restore, from the same backup | 434 | 157 | 103 | 2 |
| a second restore, from a later backup | 332 | 136 | 59 | 0 |
| all | 1,432 | 548 | 273 | 2 |

The fix halves the wrong values. The two in the last column are from one history whose outcome varies: of eight more runs, five were wrong with nothing put back, and six with the fix.
Only the third row was measured with large-4's second rule, which applies to no other. Before that rule and large-5's fix, 1,741 histories gave 650, 328 and 11. In 442 milder ones, whose devices read more often, the counts were 39, 28 and 0.
An outcome can vary from run to run, so a difference of one or two means nothing. The histories are made to provoke the bug, so they do not say how often it occurs. Their generator was temporary, and is not in the repository.

**An attempt at prevention, which was taken out.** While a restart was open, a device held back a pending write that may have reached the lost log, so that a device which had read it could give it back in its place.
The wait began once the restarting device was done, and lasted 15 s, which is three of a running device's longest pauses between connections. It could not last as long as the restart, since no device may have read the write, and the outbox waits behind it.
Removals and revocations passed it.

With that, the insert lost again if the member was back within the wait, whether it was the admin's or another member's. The other tests in `attacks` passed, as did 250 seeds of the simulation, and one run of seed 7911 broke no promise.
It did nothing for a member who returns later, as in the guide's order of commands, or for a write that goes ahead of the restart.

But the device cannot tell whether its write had come before the others or after them. The wait puts it behind both kinds, and so broke three cases that are right without it:

- A member had updated the same column after the admin, and had not kept her write, since the store was busy. His came back first, and her older value landed on it. No conflict showed that, and no device had both writes to put it right.
- If he had updated a row that her write inserted, his update lost as `RowDeleted`.
- Her insert had applied, and a member had read it. Another member's insert, made offline after the restore, went out during the wait and took the key.

A second step made a device wait 20 s before it gave back any write, if it had read writes to the store that the log lacked and that it had not kept. That mended the first two cases, but only if the admin's device was connected when its own wait ended.
It did not mend the third. That would take holding back every new write in the store, for devices that may never return.

So the attempt exchanged a conflict, which keeps its content, for other conflicts and a wrong value that nothing shows. It also cost 15 s on every device that had tried to send a write during the outage.
The three cases are now tests, whose names begin with `the_restarting_admins_unanswered`.

**Tests.** `the_restarting_admins_own_write_stays_behind_one_that_she_had_not_read`, in `attacks/restart_order.rs`, failed without the fix. The tests after it have a third device as the only witness, new and pending writes in the way,
two devices at once, a later write that has lost, and devices that had read to different places. `a_newer_value_is_put_back_although_only_a_user_who_may_not_write_it_had_read_both` is expected to fail.

**Cost.** The folder has one more record, of at most 64 KiB. The app can see an item in its outbox that it has not made, and an audit shows the value as that user's. No format has changed.

**Attacked.** Staged: a later write that had chosen the older value again, which showed [order-1](order-1-a-value-that-is-put-back-replaces-a-later-one.md) in four ways. A crash at each step, followed by a second restore, held, with a `sum` in the same row.
The rest was only read. The device opens only the store's parts, and takes only a value that has applied there, so no circle's value gets out and no member gains a right. It runs no SQL, so no trigger fires.
It leaves alone what was written before a migration that rewrites a table. Restating writes and a second restore were staged later, as [large-3](large-3-a-value-that-is-put-back-and-a-restating.md) and [large-4](large-4-the-older-value-is-put-back-after-two-restores.md).
Generated histories were run later, and are counted above.
