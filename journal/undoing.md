# Undoing a delete

A circle could restore the rows that a store delete had set aside, with the parents that those needed. Nothing brought back the store's other
rows, or any nulled reference. The log does not have them: a delete carries only its key, and delete actions are never sent. One design was built.
The others were reasoned about, not measured.

| option | for | against |
| --- | --- | --- |
| Keep deleted rows as state, like conflicts. | An undo is one small write. Readers could check other people's authorship. | Every checkpoint and every phone carries all deleted rows. Forgetting them is a verdict's business, so it cannot go by time. |
| Rebuild the old rows from the relay's checkpoints and log. | Any device could do it, for exactly the retention. | It loads the whole store a second time, and needs a network. |
| Add them to the reference history. | Loaders would have them too. | It covers only the store, so circles' nulled references need a second mechanism. |
| Each device notes what it folds. | No format changes, one mechanism for every audience, and it works offline. | A device that loaded a checkpoint lacks the record. |

The last was chosen. The deleter's device and the keepers have the record, and one device is enough.

Since other readers may lack it, an undo is ordinary inserts and updates, spread over several writes as a restore's parents are. That has two costs.
A large undo is not atomic. And it cannot bring back a row under another person's name, since readers could not tell that from a forgery. So an undo
does what its user may, says how many rows are left, and can be repeated by someone else.

It is not automatic in circles. A member's device would have to write without its user, whenever a key was inserted again in the store, and an
outsider could use that to attach a circle's old rows to a different patient.

Rows that were set aside stay out of the record, so that dismissing them still erases them. So do moved rows, which are often moved in order to hide them.

## The retention, and devices that load

The record at first lasted a fixed week, and only a device that had folded the delete had it. A phone in a pocket catches up by checkpoints, so the person who
noticed a mistake often could not undo it. Now a relay states its retention in each welcome, and checkpoints carry the record in a section of their own.

The record stays out of the digest, since devices forget it at different times. No vouch covers it, then. The store's publishers are admins and keepers, but any
member publishes a circle's, and a made-up record would have its victim insert a row under her own name. So a loader drops a circle's records for tables with an
author or for admins. Putting the record in the digest would close that gap, at the price of forgetting by a count of writes and not by time.
