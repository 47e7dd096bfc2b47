# Restoring only what was lost

**Problem.** `voided restore` wrote back every held row that differed from today's. That undid later writes, missed deletes, and counted a sum twice if its author returned.

**Chosen.** The device compares its copy once with the audience, as it reads that again, just before the first write that the copy cannot have had. The differences are the lost changes.
Authors' counts of writes and the last migration prove that the rows in view hold nothing newer. A change is restored by a strict write, and only if its columns still have their old values.

| option | why not |
| --- | --- |
| Keep every write that a device reads, for the retention. | It costs every device space, for a rare event. |
| Compare with today's rows. | It revives later deletes. |
| Have the restore name the authors' numbers, so that readers skip their writes. | A member could then silence another's writes. |
| Refuse every restore while an author can still send. | It stops the ordinary case of a lost insert. Only a plain insert loses when it is repeated. If anything else is listed, all changes wait, since her write would otherwise lose as a whole. |

**Costs.** A device that first loads a later checkpoint has nothing to compare with. Its list is shown, with the deletes that it remembers, and cannot be restored. The same goes for lists from before format 8.
A circle with a list is loaded in place, however large. If an author returns after her insert was restored, her write loses as `DuplicateKey`. If the row has been deleted by then, her write brings it back.

**Wrong guesses.**

- That the tables can be looked up by a held row's key. A circle that is being replayed has not been through the later migrations yet. Both sides are now converted from their JSON.
- That the copy is whole until it is compared. Rows that were back had been dropped from it first, and then counted as deleted. The comparison now requires the whole copy.
- That only sums need wait for their author. Her update, sent after the restore, undid a later one.
- That a sum's value shows whether its change is back. Another write can give it the new value, or make up for one that has returned. Independent testing of the first fix found these two.
