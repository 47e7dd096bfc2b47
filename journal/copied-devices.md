# A copied device becomes a new device

## The problem

Two copies of one device give the same sequence numbers to different writes. [The first answer](serials.md) gave the second copy's
writes higher numbers. Testing from outside at 01f9c3e found three faults in it:

- A backup older than the relay's receipts stayed stuck. The relay answered its pending write with an old receipt, which the
  device never matched.
- After a restart of the relay, the same backup withdrew everything in its outbox. A write made after the restore was lost as `DuplicateKey`.
- A dishonest relay could hide a receipt, have the write renumbered, and log it under both numbers.

## The hard part

A new id is easy. The question is which queued writes may apply under it, because readers cannot compare two devices' writes. A device
also cannot tell a write that was in the backup from one made after the restore: to it, both are rows in the outbox.

## Options

Only the last was built. The others were weighed on paper.

| option | why not |
| --- | --- |
| Move only the writes above the log's last sequence number | Safe, but a new write after a restore nearly always has a lower number, and would be lost. |
| Notice the copy from the file system, or keep the seed where backups leave it out | It misses snapshots, browsers and a plain copy of the folder. |
| Use the time of making as the sequence number | Three more bytes on every write. And of two copies that are both in use, one loses every write that it made before the other's latest. |
| Let readers prove that a moved write is not in the old id's history | A reader keeps three integers for each author. The proof would need every id. |
| Believe the relay's receipts | They are unsigned, and old ones are gone. |
| **Move a write if this copy never signed it, and a signed write of the other copy shows that that copy never had it** | Chosen. |

The other copy's write shows that in two ways. If its sequence number is no higher than ours, the copies had parted before ours was made.
That fails for an old backup, where the relay has only the latest write. So each id also holds the time at which the write was made, by a clock
that never goes back within one copy. If the other copy's write is earlier than ours, and we did not make it, that copy cannot have held ours.
This is a matter of logic, so a wrong clock can only set a write aside. The time is encrypted under a key that relays do not have, and costs no bytes.

## The old id is not revoked

The first plan was to revoke it. But the copy that notices cannot know whether the other is a dead phone or the user's working one. Revoking would
erase a working phone, and the second restore of one backup. It would also rotate the store's key, which takes seconds at 30,000 devices,
and gain nothing, since whoever has the old seed could link a device. So the app is told the old id, and decides.

## What it costs

- An id has 20 random bits, where it had 64. Two copies collide only if they make a write at the same tick, a quarter of a
  millisecond, and then once in a million. Ids of different devices are as unrelated as before.
- A device waits for the disk once more before it sends writes that were made offline or by another process. A write made while its
  own process is connected is marked in its own commit.
- A greeting has about 112 bytes more for each of the device's writes beyond its data cursor.
- A reader reads an author's sequence numbers before it updates them, so that the rule is in one place. That was not measured.

## What went wrong on the way

The first version ended its transaction as soon as it had the new keys, and left the circles to the next connection. Seeds 277 and 350 of
the simulation, as it then was, showed a circle staying in view, and taking a write, after its removal had been read.

## Three copies

Two copies, A and B, hold the same unsent write. A third, C, parted from them earlier and logs a write of its own. B sees it, and takes the shared
write along to a new id. The write applies twice if A then sends it under the old id.

**With an honest relay** that happened when A had rejected its own write with C's sequence number. A no longer knew which write had had that number, and so
did not see C's as another's. A test reproduced it. A device now keeps the numbers and ids of its rejected writes until a later write is saved.
Every number up to its latest is then queued, rejected or in the log, so it notices any write of C's that B could.

**With a dishonest relay** B cannot prevent it. Compare two histories. In one, A does not exist and the write was made after a restore, so B must send
it. In the other, A has signed it and the relay hides that from B. B's disk and all that B is told are the same in both, so B sends it in both. A cannot
help either: it may have signed before C wrote anything. That leaves the readers, who see both entries.

The relay chooses the order, so both orders must be covered. A reader that has loaded a checkpoint must refuse the second entry too, and no honest
device may ever send one that readers refuse, since they then report tampering. Only the last option was built.

| what readers could do | why not, or why |
| --- | --- |
| Refuse the old id's writes that the enrolment lists as moved | It covers only a write that is logged after the enrolment. The relay can log it before. |
| Refuse a moved write whose sequence number the old id has reached | That is every new write after the restore of an old backup. |
| Keep the id of every write, in checkpoints too | It costs 8 bytes a write for ever: 276 MB a day at 400 writes a second. |
| Take a moved write only if it was made after the old id's last | Of two copies in use, one always loses the writes that it made before the other's latest. Relays would have to be shown the times. |
| Have the write name the other ids' counts, or the head of the chain | A relay can show the copy other writes with the same counts, and heads are checked only for 128 writes. |
| **Have the write name a running hash of the other ids' writes** | Chosen. |

Each audience keeps, for each author, a hash of the ids of the writes that could apply. The rule covers only a write whose sequence number some
enrolment has taken along, under whichever id it is sent. It works as a guard does: the sequencer refuses a stale hash, and the device reads on and tries again.

The hash says that the author knew the other ids' state. The author must then know that its write is not in that state. It compares each write that it folds with
its outbox. For the writes in a checkpoint it has only the latest time at which one was made, which readers keep beside the hash. A write that was made later is safe.

For readers to keep that time, the key of a device's ids now comes from the store's first key, and no longer from its seed. Putting the time in the sealed part
would have cost 7 bytes a write. The first try derived the store's first key from the founder's seed, since she writes before any relay has heard of the store.
The simulation refuses a key that is not random, so she now draws it when she creates the store.

It has three costs.

- An author takes about 20 bytes in a checkpoint, where it took under 7. That is 400 kB more in a full checkpoint with 30,000 authors.
- A part that is guarded, or is one of several, takes one more byte.
- With two copies in use and an honest relay, a write is now set aside if its copy loads a checkpoint that holds a later write of the other's to the same audience.
  It used to apply. A copy that folds those writes loses nothing, and nor does a write made after a restore.

The hash has 64 bits, as a chain's head has. A relay that holds dozens of signed writes of two copies could search for two lists with one hash, in about 2³² steps.

## An item that a copy cannot send

`rejected` tells an app that an item never entered the log. A revoked backup showed a roster change so, which another copy had logged under a new id.
Three other cases had the same cause: a write that a sibling had taken along, a migration in doubt, and a write behind a gap in the receipts. In each the
device knew only that *it* had not sent the item.

A relay could list the other ids' receipts too, but a revoked device may be a thief's, and a sibling can still send the item a moment later. So the device
says what it knows. Another id can hold an item only if it was enrolled after the item was made, and the store's roster shows that. If there is such an id, or a gap
in the receipts, the item ends `lost` as `DeviceCopied`, which apps already had to read as "another copy may have sent it".

That also let a copy purge as soon as it reads the revocation of its new id. It used to keep its rows until its next connection, only to learn what had been logged under that id.

## A revocation in the middle of the change

A copy reads the log under its old id as far as its enrolment, which can take a long load. If the old id was revoked meanwhile, as a lost phone's will be, the
copy erased itself, with the only keys of an id that the roster counted as live. Once the simulation ran two copies at once, it found a store whose last admin was such
an id. The copy now takes the new id where it stands. It reads the rosters and its wraps again, and reloads its circles, since the new id is sent their writes
only from its enrolment on.

## What is left

- A write that was being sent when the other copy's arrived was set aside. [Now every write moves](listed-writes.md).
- The times in a checkpoint are [its publisher's word](../docs/internals/security.md#limits). No vouch covers them.
- A copy that writes to an audience more often than once in a round trip can keep the other's moved writes waiting.
