# Going on after a restore from an old backup

A relay that was restored from a backup left every device that had read further at `RelayRolledBack` for good, although together those devices held all that
was missing. One design was built. The others were reasoned about, not measured.

| option | for | against |
| --- | --- | --- |
| Put the missing entries back at their old positions. | Every verdict stays, and few devices reload. | One entry that nobody online has blocks all after it. What the restored relay has accepted would have to be cut from a log that only grows. |
| Found a new store from one device's rows. | It is the import that exists. | Every user joins again, and an admin has no circle's rows. |
| Each author sends her own writes again. | It needs no new kind of entry. | A lost phone's writes are gone, and an update can arrive before its insert, or an old value after a new one. |
| Keep the restored log, and append what it lacks under the first signatures. | Relays and engines barely change. What was accepted meanwhile stays. | Devices reload, and a verdict can change. |

The last was chosen. The first would still need it for its gaps, and a second route beside the first is a cost that every reader pays.

## Once, and in order

Each audience already holds each author's latest sequence number, and relays and readers both check it. A write that comes back raises its first author's number, so any
number of devices can try. A device gives back another's write only right after that author's previous one, since nothing earlier can follow it. The restarting
device goes first and alone, which is what keeps the first order. Without that wait the simulation finds an older value landing on a newer one.

Roster changes have numbers too, but a device that has rewound would use the lost ones again. So the restart and the openings that follow it take no number, and a device's
next change skips past those of its own that have come back.

## Where entries are missing

A phone cannot keep the store's writes: at a million a day they are 220 MB. It keeps its user's and its circles', and admins and keepers the store's too. Keeping a week of them made
the folder 1.8 times the size of plain SQLite after a burst of inserts, which two tests of size caught. So all but keepers have a bound in bytes. Every device also keeps [the store's latest writes](bugs/returns-1-unread-store-writes-come-back-out-of-order.md), whoever made them. A device that loaded a
checkpoint still has gaps, and then sends the difference between its former rows and the present ones. Comparing the two directly would undo what the restored relay had
accepted. The state at the backup would be a base to merge from, but no device knows where that was. So the former rows follow each write that they lack, by the same sequence numbers.

A manager who restates a circle races the members who give back their own writes to it. In two of 900 seeds a write landed on rows that already held it, and lost. So a
giver guards its first write to each circle, and waits once it has read restated rows. Saying first which writes they cover would need no wait, but would lose those writes if the manager went away halfway.

A run of 100,000 seeds found three more faults, each in a race of a few milliseconds or in a rare order of devices.

- The guard worked one way only. A manager's restated rows could land on a write that had just been given back, and she stopped comparing because the log then
  lacked no write, so a sum counted it twice. Her rows are now guarded too, and she compares once more.
- A circle could come back while a member was going through her owed writes. She had passed over its first ones, and her later ones then overtook them. She now starts again.
- A pending write went ahead of the lost migration that it was made after, and lost. It now waits as a write that is given back does.

Three more cases showed in about one of 5,000 seeds: [a spanning write whose author is gone with an earlier write](bugs/sim-7-spanning-write-lost-behind-a-gap.md),
[one whose store part comes back late](bugs/sim-8-circle-part-waits-for-a-reconnection.md), and [a write that is sent again onto restated rows](bugs/sim-9-write-sent-again-onto-restated-rows.md).
Part of the first is still among [the limits](../docs/operating/restoring.md#limits).

## The store's deletes come first

A circle's writes meet a store that has already had all its lost deletes. A member therefore [corrects her circle](bugs/check-3-circle-writes-behind-the-stores-deletes.md) afterwards, from the same former rows.

## What an admin must not gain

- A restore makes used codes work again. In the first version an add that came back was wrapped for its user's present devices, so an admin could use an invite again and be let
  in by the manager's old signature. An add now keeps the digest of the devices that it was first made for.
- Nothing tells a lost change from one that its author has only just signed. So [consent holds for both](bugs/heirs-3-a-change-passed-off-as-lost.md).
- A restore undoes removals. A device therefore lists who was out before it rewinds, and seals nothing while one of them is in.
- A revoked admin is an admin again in an old log. A device judges a restart by the rosters that it had, not by those that it is shown.

## What was given up

An admin outside a circle gives back only the store's part of a spanning write, so the write shows in part until a member connects. Waiting for the member would stall the whole store
behind one phone that is switched off. Restated rows are under no write rule, which is why a restart has an end.

The simulation plays this as a second story with a checker of its own. Each write adds one to its own digit of a sum, so a lost write shows as 0 and a repeated one as 2. Nothing has been measured at full size.
