# Three gaps in resuming, and three ways to stay closed

## A circle resumed from older rows

A copy of a circle was no source if one device had written both to it and to the store after the store's cut. Only one write to both ties the copy to the lost part.

| option | result |
| --- | --- |
| Drop the test | A write could be in a circle and missing from the store, which limit B does not allow. |
| Compare the author's two latest sequence numbers | It misses a spanning write that has a later write behind it. |
| A record on the device, made as it folds | A device that loads a checkpoint would not have it. |
| One more column of the authors' numbers: where she last spanned the two | Chosen. It costs a write no statement, and a circle's checkpoint carries it from format 7. |

A checkpoint or folder from before format 7 has no such column, and gets the wide test. The new scene fails with the wide test. It passes without the checkpoint's column, so nothing yet shows that column's effect.

The larger checkpoints changed the timing of seed 245, which then showed an older bug. A circle whose shortcut began with a full checkpoint lost its position, and so skipped the store's later deletes. The position is now set again after the import.

## One backup resumed twice

A resume bore the id of the admin's request. If her device never read the entry, it signed the same one for the next restore, and a device that had followed the first took the second for a replay.
A new id for each signature would leave the request with no way to know its entry. A random position would be the relay's word. So the signer puts a nonce in the `Resume`, and rosters no longer keep the id.

## A dropped write that passed for applied

After a resume a device cannot count its own writes until it has settled them all. With nothing to compare, a loaded write was taken to be there.
Starting the count earlier would have been a third special case. Now such a write needs the proof that [recovery already uses](own-writes-after-a-resume.md): the audience's hash chain must run through its id. Otherwise it ends with `NoVerdict`.

**A wrong guess:** that any write during a recovery shows the bug. The first test passed without the fix, since its device had loaded the source's checkpoint, and had counted from that.

## Stores and circles that stay closed

Each takes two or three losses in a row. The causes are read from the traces, and none is fixed.

| seed, before the nonce | cause |
| --- | --- |
| 4245, 6567 | A returned snapshot's horizon is past the backup, and the only source never publishes. That is limit D. The simulation's operator does not restore the backup again, as the manual says. |
| 2928 | `restart --end` resumed a circle from the log alone, at 24. The store's source had reference history only after 38, so nobody can replay the circle. `least_cut` should count that history. A circle with no source would then still need a way on. |
| 98 of `restores` | A folder that holds one resume is copied back, after devices have left that history for another. The relay says that it has resumed since they parted, so it does not stop. They rightly refuse to go back. |

## The model's variants

Nine of the 21 are mutants that seeds catch. Scenes catch three more: a resume that keeps the old key, a lost write that is tried again, and a write that is sent without its migration.
Seven others were tried on an overloaded machine, where the runs were cut short before any failed. The mirror's two were not tried, since the simulation has no mirror.

## Timing

`circlestore-lab resume` loses a day of 3,000 whole devices in 800 circles, and times the recovery. It has been run only with 20 devices or fewer, so the 60 s are not timed.
