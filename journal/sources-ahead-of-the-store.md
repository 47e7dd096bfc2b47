# A circle's source that is ahead of the store's

## The problem

In [the promise check's](checks-of-format-7.md) seed 9210 the store resumed at 1415. Three members had read one more write to it, so they read the store again, and dropped their circles with it.
Two circles then resumed from older copies. Two saved writes whose authors were gone were only listed.

## Options

| option | result |
| --- | --- |
| Resume the store from the furthest device, whoever's it is | Not built. Nobody can check a source's rows, so any member could rewrite the store by claiming to be furthest. It does nothing for a member who reports after `restart`. |
| The same, if a second user reports the same head | Not built. That confirms the head and not the rows, so it needs vouches for the store by plain members. It has the same gap. |
| Refuse `restart` while a further device is known | Not built. The documented procedure would fail in the most ordinary case, an admin who is a little behind. It has the same gap. |
| Keep others' entries, to take a copy back to the cut | That is what restarts did, at 15% of every catch-up. |
| Leave the circles in their tables while the store is read again | Not built. A store with no checkpoint is replayed from its start, under circles that are ahead of it. |
| Write each circle out as a checkpoint that stays on the device | Chosen. The ordinary load brings it back, and applies the resumed store's deletes. A write costs nothing more. |

The relay cannot know in advance whether such a copy will do. So a circle waits for a device that has reported a further copy, until it has followed the store's resume and reported again, or for ten minutes.

## Which copies can be carried over

The first design recorded the store's latest write at each change of a circle. That rules out every circle that was written after the first lost write, which under load is most of them.
The test is now made once, from the state. A copy is left behind if, after the cut, the store had a migration, a delete that reached the circle, or the insert of a row that it references.
It is also left behind if one device wrote to both, since the state does not say which writes spanned the two. That last test was wider than it need be, and [was later made exact](last-gaps-in-resuming.md).

A copy that is left behind is listed, under limit A. It cannot be taken apart without a history, and taken whole it would have dangling references or half a write. The promise check does not excuse that case, so `--behind` can still report it.

## Devices that miss part of a recovery

| fault | cause | fix |
| --- | --- | --- |
| A false `BadCheckpoint` | The relay stopped waiting while the device rested between two requests for a checkpoint. | The device remembers why it had no route. |
| A false `RelayTampered` after one backup was resumed twice | A resume was known by its position. With the same admin and cut, all that a roster kept of the two was equal. | A roster keeps the entry's id too. |
| A revoked device kept rows that the log had | It is sent no checkpoint, and no later resume. | Its greeting says what the resumes have kept. Asking would have needed a round trip after the relay has closed. |
| A false `RelayTampered` after a second loss (seed 117 of `restores`) | A device that had missed the first resume returned a change which that had left out. | Such a change needs a device that had it in the resumed log. |

A device that is revoked while a source has yet to publish still keeps its list. It never connects again, and may have the last copy.

**A wrong guess:** that a revoked device could trust its own note of which sources are awaited. It can, but it erases that note as it ends, and then looked at its lists once more. Two of 1,000 seeds lost a write that way before the change was merged.
