# Resuming a store that has lost the end of its log

## The problem

A relay that was restored from an old backup used to go on with a *restart*: devices appended the lost entries in a new order, and then repaired
what that order had broken. It took about 11,000 lines. Of the 65 known issues in the README, 29 came after a restore, and each round of fixes added more.
The cause was that two histories were merged. So now each audience continues from one device's rows, and the others send only their own writes again.

The design was first written as 13 rules, with a small executable model. This page records where the relay's side departs from those rules, and why.

## What was chosen, and what it replaced

**A `Resume` carries no checkpoint.** The first design put the manifest, the chain, the authors' numbers and a new key in one entry. That needs a second way to
export a checkpoint and a second way to load one, and sends every author's numbers to every device. Instead the `Resume` names a cut and a source, and closes the epoch
as a removal does. The source then publishes an ordinary full checkpoint, and readers load it as they do after a trim. Its first pin brings the chain and the numbers, which only the relay keeps.
An admin outside a circle can sign such a `Resume`, since it needs no key.

The price is a state between the two steps. A source can vanish there, so the relay keeps its own chain until the checkpoint can be loaded, and a later `Resume` drops the abandoned pins.

**All roster changes come back before the store's `Resume`.** The first design let a circle's changes return later. They would then have had two positions, one in the log and one in the roster,
and every session whose cursor was past the second would have needed telling. Admins are sent every circle's roster, and an admin must be there anyway. So the relay collects changes while it is stopped,
and logs them at their first positions in one go. A member who comes later with a change that no admin had read is under limit D.

**A mark is its own stamp.** Three ways were considered.

| where the MAC goes | cost |
| --- | --- |
| a new field beside each mark | 8 more bytes in every block, and a new layout for marks that devices and relays have stored |
| in place of the mark's hash | nothing, but a machine that is rolled back with its memory forks inside one term, unnoticed |
| 16 bits of hash and 48 of MAC, inside the record's link | one more hash for the sequencer; a record's check against damage has 64 bits where it had 128 |

The third was taken. Receipts have no stamp, since an audience's numbers already say whether it has a write.

**Terms are in the records.** Keeping them with the trim points needed no change to a record. But a cluster keeps those in PostgreSQL, so a new sequencer could not have appended while that was failing over.
Two sequencers could also have disagreed about whose term a position was in. A record now has an optional note, which costs no byte where it is absent.
The same note gives the position of a record after a gap. `previous` stays the true previous record, so no engine's condition for appending changed.

**The device polls and the relay decides.** There is one request and one answer. Reports stay in the sequencer's memory: thousands of conditional writes to the trim points would conflict, and devices repeat their reports anyway.
Only a stop and a doubt are made durable. A relay that is restarted during a recovery forgets who had reported, and circles start their ten minutes again.

**A circle does not wait for a copy whose only advantage is its own device's writes.** Otherwise the most ordinary case, in which a plain member wrote last, would always have needed a manager's decision.

**A stop ends by itself if every device has reported and none is further.** The old gate opened once the admins and managers had. That is not safe enough here: with an admin whose laptop had been shut since the backup, the store would open,
and a day of members' writes would lose their order.

## Checks

The model was changed for the second choice and the last. It then held for 3,000 random histories, and each of its 21 variants that drops a rule was still caught. It does not model the state between a `Resume` and its checkpoint.
Nothing here has been timed at full size.

## Wrong guesses

- **That roster changes could go on once a circle had its `Resume`.** The simulation removed a source between that and its checkpoint. Her device erased the only copy. Members now stay as they are until the checkpoint is there.
- **That a revoked device need not be told of a loss.** It is never shown the `Resume`, so it was served as usual, and erased writes that the log lacked.
- **That only the latest `Resume` can lie between a device's two cursors.** A device that had followed the first of two was turned away for ever.
- **That any higher number could follow a `Resume`.** A device's first entry was refused for its guard, and the one that it had sent behind took the skip. Its writes changed order. Only the first number of a new run of 2³² can skip now.
- **That no engine cared about dense positions,** since none of their conditions for appending did. etcd's tail looked for the next batch only within 65,536 positions, so a cluster could not read its own `Resume`. The engines' contract now has a log that skips.

## What is left

Copied folders, and reports that outlast a relay, [came later](resume-after-a-second-loss.md).

- An admin's paper key takes the next position of a stopped store. No device's history then extends the log, so the store continues from the backup. Logging the returned changes first would keep more.
- The list of terms grows by about 11 bytes for each relay process that appends, and is sent whole when it changes.
- The embedded engine has 40 bits for a position, and each resume skips 2³². That allows about 250.

## Reports in a cluster

A store's sequencer is the best relay among those that have it open. After a restore none has, so the sequencer moved as each device reached another relay,
and took the earlier reports with it. The cluster's test of the loss of etcd found that. A relay that carries a report now sends it to the best of all relays, which opens the store and stays.
If that relay ends, devices must report again. `restart --status` lists those that it has not heard.

The same test then failed in three runs of twelve: a relay that had not seen a stop end turned a newcomer away. It now reads the halts again before it sends a device away for a stop.
