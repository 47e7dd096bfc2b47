# What new seeds of the simulation found

The aim was that 10,000 new seeds hold on the last commit. **It was missed.** Fewer were run, none of these runs was on the last commit, and nine of their failures are open.

| commit | seeds | failed |
| --- | --- | --- |
| 9d8351e6 | 2000000 to 2002999 | 9 |
| a3affc48, with the fixes of 2000288, 2001629, 2002655 and 2001661 | 2100000 to 2100149 | 2 |
| 9a6cbfc1 | 3000000 to 3001999 | 13 |

Eleven of those 13 fail at 9d8351e6 too, so the higher rate is mostly chance. A seed's story shifts as the product changes, so replay a seed at the commit of its run.

## Fixed

| seeds | fault of | cause, and its effect | fixed in |
| --- | --- | --- | --- |
| 2000288 | product | In a `merge: upsert` table, an update of a key lost the names of merged inserts. Its author's queued writes then missed the row, and became conflicts. | dbb4d0c3 |
| 2001629 | product | A late write that was converted across two migrations at once replaced an edit that the second had moved to another column. That edit was lost silently. | 14746667 |
| 3000023 | product | An update that found no row counted as a repeated delete. An undo then set a reference that a late write had cleared. | 816cdc9c |
| 2000385 | product | A sync failed when the second migration of a block was too much work. | 45117258 |
| 2000850, 2001013, 2001386, 2001752, and by its symptom 2100023 | product | A forgotten hand-over was not scrubbed until the next message. | 649a1a8c |
| 3000502, 3001841, 578 | product | A staging copy that only scrubbed outlived its device's id, and passed over circles' writes. The digests showed it, so only a false `StagingCopyDamaged` came of it. | 41659b8e |
| 2002655 | model | It knew a late value by its column's name, although a migration had swapped two columns. | d2ab3cf4 |
| 2001661 | model | A device listed a file as unshared after the checker itself had given it the erased reference again. | d2ab3cf4 |
| 2100027 | model | The story ended within the 20 s that a copy waits for a circle that it cannot read. | 9c137692 |
| 3000206 | model | It did not return a reference that the undone delete's own write had cleared in a circle. | 80483b15 |

The last two and the staging copy have no scene of their own. They are in `seeds_that_once_failed_hold`, which covers them only until their stories shift.

## Open

Each follows two or more lost logs in a row. They are grouped by symptom, and taken for the product's faults. No cause has been proved. `circlestore-sim restores SEED` plays only that story.

| seeds | what happens | kind |
| --- | --- | --- |
| 3001212 | After three lost logs and a restart that accepts the loss, an author shows a write as `rejected`. It is in the log, and has applied for its readers. | wrong answer |
| 3000096, 3000327, 3000825, 3001713 | The store waits for its source's checkpoint, and the relay offers none. The devices stay at `BadCheckpoint`. Whether they still have their rows was not checked. | stall |
| 3000795, 3001155 | The relay stays stopped, and finds no source among the devices that have reported. | stall |
| 3000852 | The store is resumed, but the admin's device alternates between its old history and a new reading, without end. | stall |
| 3000150 | A device refuses what seems to be a member's `Resume` of a circle, and accuses an honest relay. | stall, false alarm |

## Wrong guesses

- **2001629 looked like the model's mistake,** as 2002655 was. A model that followed computed values would have passed it, and would have stopped noticing such overwrites. The same write loses if its device reads the migrations one at a time.
- **2001661 looked like the notice that a copier is owed.** Three scenes built on that reading failed, because a purge does erase the reference. So the excuse holds only after the checker has supplied it.
- **2100027 looked like a write that waits for ever** for an earlier one's verdict. Tracing the planner showed the bounded wait instead.
- **The false `StagingCopyDamaged` looked like a fault of the new checksum** of the reference history. It came from the comparison of digests, which is older.
