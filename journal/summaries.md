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
[The guide](../docs/guide/writes.md#writes-that-need-not-wait) lists the cases. A guard can [now advance](writes-behind-a-backlog.md) past some of these.
