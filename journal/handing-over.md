# Handing over the writes of someone who has been shut out

## The problem

In a simulated year of an agency, a nurse who was moved off a team while offline had her clock-in and her note rejected. Only her own outbox had them, and the office saw nothing.
A leaver's last visits went the same way. [The guide](../docs/guide/handovers.md) says what happens now.

## How it travels

| option | why not, or why |
| --- | --- |
| A write to the store, sealed for the team | Every device downloads it. A revoked device may log nothing. A manager who catches up from a checkpoint skips it, unless it becomes state that outsiders hold too. |
| A member files it in the circle's conflicts, and accepting is a restore | A circle's conflicts cannot hold changes to the store, and the store's would show them to outsiders before anyone has decided. |
| **A parcel beside the log, kept as a chunk of a made-up file** | Both engines, backups, mirrors, quotas and the reading back of files needed no change. A parcel is signed, so a revoked device delivers it after erasing its seed. |

The price is that nothing in the log announces a parcel, so devices must ask. They ask only where a roster shows that someone has been shut out: once a session, at each `sync`, and every ten seconds at a heartbeat.
A relay answers from memory, and reads its engine at most every five seconds unless a sync waits. A device that stays connected does not wait for the answer before it is current.

The first version sealed only for the devices that the author knew. The attacker showed a sole manager who changed phones and never saw it. Recipients now wrap the key for new devices.

## Applying once

Each part of an acceptance, a dismissal or a retry sets a mark in its audience, and loses if one is there. The marks are among the restore marks, so digests and checkpoints needed nothing new. They stay for good, about 40 bytes each, because a retry can come at any time.

- A lost acceptance leaves no conflicts, and is emptied if it is withdrawn. Otherwise restoring those and accepting again would apply it twice.
- A lost retry does leave conflicts, so it sets the mark.
- A suspended device hands over writes that stay queued. My first version marked only those that it had sealed. A backup of the device that never saw the suspension then sent the write unmarked, and a sum was added twice. Now every write that was queued before a suspension is marked at the next welcome.
- Such a device is sent no receipts. So the manager's device also refuses a write whose sequence number its audience has passed.

## In her name

`write: author` must keep meaning that nobody else has written the row, also for outsiders, who cannot tell who manages a circle. So the author signs a hash of each change, and the fold checks that.

Looking her device up in the roster was my first plan, and would have split readers: rosters forget revoked devices at snapshots, and readers start from different ones. Rosters never forget a user's first keys,
so the acceptance carries the chain of endorsements back to those. For the same reason the fold cannot ask when the device was revoked. Its keys therefore go on signing, which the guide lists as a limit.

## What has been written since

The manager's device has no record of what the nurse had read. Versions exist only in tables that ask for them. So each draft keeps an 8-byte hash of each value that it replaces, up to 8,192, and a change goes in only where the value is the same.
The author's own later queued writes are listed in the parcel. Values alone miss another person's change from A to B and back to A.

| option | why not, or why |
| --- | --- |
| A version for every value, as shared state | It is the only exact one. Every write, digest and checkpoint of every store would pay for it. |
| Ask the journal of changed rows | Any other column's change would count. So would one that she had seen, since a batch has only its last position. |
| Read the log when accepting | It needs a network, and reads all of the store's writes since she went offline. |
| Take an unknown history for a change | A manager with a new phone could accept no clock-in. |
| **That journal also says which device last replaced each value, and at which position** | Chosen. It takes 12 bytes for each value that is not NULL and is replaced, and keeps only the last. Its cost in time has not been measured. |

Her own earlier writes do not count, whether they were sent or accepted. The manager's undecided edits do. A change and its reversal still go unnoticed if the manager's device has not folded them:
a checkpoint has covered them, they are older than the retention, or they reach the log after she has accepted.

Three faults were found by the attacker, and each has a test:

- An accepted insert was merged into a later row of a `merge: upsert` table.
- No delete ever matched its hash, because a captured delete has only its row's key.
- Once it did, it cascaded into later children. Asking the circle for children would tell outsiders about its rows, so the delete of a store row that circles can reference always becomes a conflict.

## Costs

Milliseconds of processor time for each command, in a circle of six, with writes that all update one store row and insert a circle's. It was the optimised development build on a busy machine, so trust the ratios. The ranges are over two to six runs.

| | 20 writes | 200 writes |
|---|---|---|
| A sync with nothing to do | 16–32 | 16–32 |
| Her sync, which seals and delivers them | 68–116 | 383–461 |
| A manager's sync, which fetches them | 27–50 | 67–127 |
| `handover list` | 12–31 | 13–31 |
| Each `handover accept` | 18–27 | 18–27 |
| The sync that sends the acceptances | 81–120 | 479–883 |

The last took 5,400 to 6,700 for 200 at first, because each verdict replayed the acceptances behind it. They are now confirmed in place, like other writes.

## Not done

- `--no-handovers` is a note at the relay, and no part of the signed revocation. That would have needed a new kind of change, with its own proposals and reinstatement.
- A parcel goes in one message, and a revoked device's file in whole chunks. Neither resumes within that.
- A revoked device cannot learn of a restore, so it does not send its parcels again.
