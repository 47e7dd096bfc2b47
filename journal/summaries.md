# Guards that a write can carry from behind

**The problem.** A guard said that its circle had had no write since the author looked, and only a current device sent one. Behind a link that carries
half of the traffic a device is never current. There 52 guarded writes held up 1,716 others, and saving took 74 s at p99. In a burst, guarded writes to a
busy circle were saved one at a time, in up to 17 s. And a queued clock-in whose note had a key of the app's choosing waited for the whole load.

Outsiders cannot learn that a circle's part lost. Only the relay sees every write, and only the author knows what could beat hers. So one of them must learn more.

## Options

| option | why not |
| --- | --- |
| Save the write now, and confirm it with a second entry later. | It would be saved only in name. If the phone were lost it would get no verdict, and the device's later writes would have to be held too. |
| The device fetches its circle's missed writes, checks them, and moves its guard. | It tells the relay nothing new. But the busiest circle gets about 120 kB in 15 s, which takes 5 s on such a link, and the circle must be reserved meanwhile. A burst gains nothing. These are estimates. |
| Tag every row that a write touches. | The relay would see which writes edit the same row. |
| **Tag only the keys that a write inserts** (chosen). | Tags then almost never repeat, so they look random. Any part that does more than add has no summary, and fails every guard, as all writes did before. |

The store has the same problem, since a missed delete can take a circle row's parent. A tag for the deleted row would let the relay and any one user
find which patient a circle is about. So a store part lists only the *tables* that it deletes from. The guard names the tables above its rows, and it is in the circle's
part, where outsiders cannot see it.

## Details that matter

- **A summary decides a verdict**, or a member could make another's write apply in part by listing nothing. A device that replays a circle has a later schema than
  its live readers had. So the summary names the migration whose keys it lists, and the schema keeps each such set of keys.
- **Withdrawn writes have summaries too.** A guarded write may hold only because its device's earlier delete freed a value, and that delete may go out withdrawn.
- **A guard from behind earns no reservation.** Its device would not be back for seconds, and the circle would be held for nothing.
- **A primary key's tag has 16 bits**, since a circle's write had two bytes left of its 160. A guard lists no key that `uuid7()` made, so only an app's own keys meet that
  rate of false failures: one in 65,536 for each row missed. Other unique values have 28 bits.
- **A chain remembers 128 tags**, which covers a quiet circle for days and survives a relay's restart. Keeping thousands for each of 8,000 circles would take hundreds of
  megabytes, so the sequencer keeps the latest of all circles in one table instead.

## Measured

Single runs. Those after are at full size [on 200 machines](earlier-measurements.md#the-fleet-on-separate-machines). Before, `burst` had 150,000 rows on 63 machines, and `slow-links` ran on 90.

| | before | after |
| --- | --- | --- |
| `burst`: guarded writes saved, p99 | 17 s | 0.27 s; 1 of 1,089 failed its guard |
| `burst`: single writes saved, p99 and longest | 1.5, 6.8 s | 0.19, 3.07 s |
| `slow-links`: saved behind the links, p99 | 70 s | 5.1 s; 2 of 91 guarded writes took over 4 s |

## What still waits

A circle's part that deletes, or updates a constrained column, is sent from behind too, but its guard fails on any write to the circle. In a circle that is written more often than
the device's link is behind, it waits until the device is current, and holds up the outbox. So does a write that deletes a store row.
The device's own earlier write fails such a guard too, so 150 offline writes that each delete a circle's row take 31 s at a round trip of 200 ms. To send them together, a guard would have to pass over its author's
writes, and the device would have to show that the write holds whether or not those apply. That needs a change to the protocol, and was not built.
Tags are made with an epoch's key, so after a removal from its circle a guard fails until the device has read the first write of the new epoch. That took 33 s once.
[The last section](#when-a-write-need-not-wait) lists the cases. A guard can [now advance](writes-behind-a-backlog.md) past some of these.

## When a write needs a guard

A spanning write is all or nothing. If the store's part loses,
everybody sees that, and the circle's part loses with it. But outsiders could never learn that a circle's part
lost, so your device makes sure that it cannot:

1. It sends the write at once if it [need not wait](#when-a-write-need-not-wait), and otherwise when it is up to date. If the write
   no longer holds, it goes out **withdrawn**: lost for everyone, with its content in each audience's conflicts.
2. A circle's part goes straight out if no other write could beat it. That is so when it builds on no undecided
   write, inserts only under keys that `uuid7()` made in the same transaction, claims no other unique value,
   references no circle row but its own new ones, updates only columns with no constraint and no merge rule, in tables whose rows anyone may
   update, updates to no [long value](../docs/guide/writes.md#long-values), is not strict, and deletes nothing.
3. Any other carries a **guard**: the relay admits it only if the circle has had no write since the device looked that could beat it.
   Otherwise the device catches up and tries again. You see only `pending` for a little longer.
4. Like every write, it waits for any [migration](../docs/guide/migrations.md#writes-made-under-the-older-schema) that its device has yet to read.
   A restore of the store's conflicts looks the same to a relay, and also makes the device catch up first.

The relay cannot read writes, so how exact a guard is depends on what both writes do. Say that a circle's part *only adds* if it inserts rows,
with at most 64 keys and unique values among them, and updates no column that has a constraint or a merge rule. Inserts into a table that
[merges them](../docs/guide/merge-rules.md#upsert) do not count, and nor does a part that gives a key to another row.

| the guarded part | its guard fails on |
| --- | --- |
| only adds, is not strict, updates to no long value, and updates no row under a write rule | a write that takes one of its keys or unique values, one that does more than add, and one that was sealed under another of the circle's keys |
| does more, such as a delete | any write to the circle |

The device's own writes count too. So a backlog of spanning writes of the second kind, to one circle, goes out at one for each round trip.

## When a write need not wait

A device that has been offline for hours takes a while to catch up, and one on a poor link may never quite do so. It sends a spanning write at once, as
it does any other, unless one of these is so:

- The write deletes a store row, or is a move or a restore.
- A circle's part builds on a row that an undecided write of the device inserted.
- It needs a guard, and an undecided write of the device deletes a store row.
- It needs a guard of the second kind above, the schema has write rules, and the store's or the circle's members have changed meanwhile.
- One of its circles is reloading.

The device may have missed a delete of a store row that its circle rows depend on. That is harmless for a row that the same transaction inserts, or updates
and references by its primary key. For any other, the guard also fails if a write since has deleted from that row's table, or from a
table that it references.

After a failure the device fetches only the circle's missed writes, and tries again at once if none of them could beat its own. One could if it takes the same key, or does more than add in the part's
tables or their parents. For a part that does more than add, any change to a table that references connect with its own could.
The write then waits until the device has caught up, since only that shows which of them applied. A busy relay serves such a device first.

A write that is sent from behind **loses whole, as `ParentMissing`, if any store row that it updates has been deleted**.
(Otherwise such an update changes nothing, and the rest of the write applies.) So the visit is never marked done while
its note is set aside. Writes are sent in order, so one that must wait holds up the writes behind it.
