# A lone keeper's word

## The problem

With fewer than two named keepers, a checkpoint of the store needed no vouch. That is the usual set-up: one keeper on a server, and an admin with a phone.
A keeper with a bad disk or a bad owner could publish false rows, and after the retention the relay deleted the only true history. The admin's device had
reported `Diverged`, which stopped nothing.

## The options

They were weighed by argument. Only the last was built.

| option | why not |
| --- | --- |
| Loading and trimming both need a vouch wherever one could be given. | Every phone replays all that has happened since the admin last synced. |
| Only trimming needs one. | An admin who has been away loads the false checkpoint, agrees with the next, and vouches for it. |
| That, and those who may vouch never load without a vouch. | An admin's new device has no way to the rows if the trim point's chunks are bad. And a phone can load first and be appointed later. |
| **Trimming needs one. Those who may vouch replay where they can. A device that has loaded without one does not vouch.** | |

Whether a reader "may vouch" is asked of the whole time since the pin. The answer then only changes from no to yes, so a relay that is ahead of a device never makes an
offer for which the device would accuse it.

## A device that has taken one user's word

It must not publish either. Otherwise it publishes the keeper's false rows in good faith, the keeper vouches for them, and the relay sees two users.
It publishes again once she can no longer vouch, since it may be the last device with the rows.

It recovers when it reads a vouch for the checkpoint that it loaded, or for a later one with which it agreed. That is usually soon: an admin has to sync to appoint
its user, and vouches in that sync. It then forgets what it saw before that checkpoint, since a false row can have been overwritten meanwhile.

I first meant such a device to read the store again by itself when its user is appointed. But an admin also appoints a keeper to repair a store whose
checkpoints are all bad, and the device would then give up the only rows that are left. So that takes `reload`.

Three kinds of checkpoint do not count as one user's word, since nobody could ever vouch for them, and a store whose newcomers all start from one would never be trimmed again:

- One that was published while there was no other admin or keeper. An imported store's first rows are such. That admin could as well enrol a second user.
- One that the log has already been trimmed for, as by an earlier version.
- A source's, after a restore, until the log is trimmed again.

A folder from an earlier version has no record of what it loaded, and vouches.

## Measured

One relay with a retention of 2 s, one named keeper, and two writers of 100 rows a write. The relay and the keeper were killed once. Each is one run of a debug build.

| entries trimmed, of those logged | 52ec8ed2 | now |
| --- | --- | --- |
| after 30 s with the admin away | 291 of 337 | 0 of 350 |
| 8 s after one `sync` of hers | 378 of 421 | 348 of 458 |
| 8 s after a new device of hers has joined | 468 of 518 | 452 of 570 |

The simulation trimmed 37 entries a seed before (200 seeds) and after (300 seeds). Vouches for the store rose from 0.4 to 1.7 a seed.

**The price.** An admin who never syncs keeps the log from being trimmed. When she returns she replays all of it that has no vouch. A second keeper ends both.

## Tests that passed for the wrong reason

Tests in which an admin's device loads a checkpoint mostly went on passing, because it now replayed. A temporary print in the new rule found three such attack tests, beside one that failed.
Each now has a second user who vouches. So do the simulation's scenes in which a second admin stays away while the log is trimmed.

Seed 285 showed a wrong test of a forked log. The victim had logged a second entry on its branch, so the relay's two writes on the other were never sent to it.
The other branch now grows until it passes the victim.

## Mutants

They were tried as switches in one build, and not by the `mutants` command. Trimming without a vouch was caught at seed 8, and an admin who loads without one at seed 3.
A loader who vouches was caught only at seed 900, of those from 300, so an attack test covers that rule too. That such a loader publishes nothing has only the attack test.

## What is left

A vouch covers the digest and not the chunks. A lone keeper can still publish chunks that do not add up to her true digest. Loaders notice that, and any device
that has the rows can publish again, the voucher's among them. Two keepers' full checkpoints close it, as [before](trusting-checkpoints.md).
