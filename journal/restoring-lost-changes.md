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

**Costs.** A device that returns after the log has been trimmed past the resume has nothing to compare with. Its list is shown, with the deletes that it remembers, and cannot be restored. The same goes for lists from before format 8.
A circle with a list is loaded in place, however large. If an author returns after her insert was restored, her write loses as `DuplicateKey`.

**Wrong guesses.**

- That the tables can be looked up by a held row's key. A circle that is being replayed has not been through the later migrations yet. Both sides are now converted from their JSON.
- That the copy is whole until it is compared. Rows that were back had been dropped from it first, and then counted as deleted. The comparison now requires the whole copy.
- That only sums need wait for their author. Her update, sent after the restore, undid a later one.
- That a sum's value shows whether its change is back. Another write can give it the new value, or make up for one that has returned. Independent testing of the first fix found these two.

## What the first version left

| problem | chosen | the other ways |
| --- | --- | --- |
| A restored insert is deleted, and its author returns. | She looks for later deletes before she sends. | Making inserts wait too is airtight, but restoring the rows of a lost phone without revoking it worked at 81ace2fc. A rule in the fold closes the last round trip, but needs format 8, and forgets deletes just as soon. |
| Which deletes are later? | Those that she had not read before the loss. Writes keep their ids when they come back. | A record of a delete names no device, so the time in its id cannot be read. Counting all would withdraw an insert whose key a lost delete had freed. |
| A later checkpoint passes over the cut. | The device asks for none. | `Hello` may not change, so the request is position 0 among the refused manifests. A relay that decided alone would make each new device replay a week. |
| A migration is lost. | Hold each row under the older schema if that loses nothing. | Reading held rows by whichever names fit would convert a dose twice. |
| A revoked device cannot tell which rows the lost writes changed. | A journal of hashed keys with a fixed size. | The keepers' journal has no bound, holds keys in the clear, and decides which checkpoints are due. Sealing the list for the members needs a way to hand it over. |

**Wrong guesses.** That a migration which is run again has the same head: it gets a new salt. Then, that it has the same text: one that changes rows starts with its time.

## Each change once

**Problem.** A restored row could be moved, given another key, deleted by a migration, merged into, or set back to its old value. Each time the author or a second device then made the change again. All had asked the row's present state whether a restore had happened.

**Chosen.** The restore says so. It names each missing author with the last write that its device had read, and the fold marks each of its rows. Marks are state, so a device that loads a checkpoint has them. Only senders use them: no verdict depends on one.

| option | why not |
| --- | --- |
| Inserts wait for their author too. | Restoring the rows of a lost phone without revoking it worked at 81ace2fc. It would not stop a second device either. |
| Look for more kinds of record: moves, new keys, migrations. | Each is forgotten after the retention, and none shows a merge or a sum. |
| The author watches the log for others' inserts of her keys. | A checkpoint hides them. |
| Mark only the authors. | A restore leaves out the rows that its device may not write. Their author would withdraw those too. A second device that had read further could not tell which of its rows are left. |
| Mark only the rows. | The author would also withdraw a later update that the restoring device had never read. |
| Readers skip the named writes. | A member could then silence another's writes. As it is, a withdrawn write leaves conflicts unless the marks have the hash of each of its changes. |

**Wrong guesses.** That it is enough to withdraw the writes which touch a marked row. If the author had inserted a row and then moved it, only its last place is marked, and her insert made a second copy. So an insert goes with the later write that took its row away.
Then, that she can tell at once: her write to the store went out before the circle with the mark had loaded.
