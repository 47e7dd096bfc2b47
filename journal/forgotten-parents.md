# Keeping a deleted row only for the retention

**The problem.** A new hire was sent an erased patient's whole row, 20 retentions after the delete. The reference history kept each deleted parent, so that a circle which is
replayed later gets the same conflicts, and one quiet circle held that history back for a million entries.

| option | why not, or why |
| --- | --- |
| Only checkpoint quiet circles by time. | Among 8,000 circles one is always silent, and it keeps every deleted row on every device. |
| Conflicts keep no parents. | A team that notices an outsider's delete after eight days could not get its patient back. |
| The history keeps a hash of each row, and the digest covers that. | Anyone can test guesses at an erased name, and there is no secret to salt it with that all readers of the store share and newcomers lack. |
| **The list of parents is no state.** | The fold fills it from the store's deleted rows, which are forgotten on time. A late replay has no list, and reaches the same digest. |

At first the list stayed in the conflict's column `parents`, so two devices could show different conflicts. It is now a table of its own, `circlestore_parents`, and the digest covers all of
`circlestore_conflicts`. No design makes the lists alike too. Take a circle whose members are all away while the store deletes a row and forgets it: nothing that they can be sent has that row.
Having every device drop its list at that moment would make them alike, and would leave nobody able to restore.

**What it costs.** Nobody vouches for a list in a checkpoint. So a loader does not restore a parent that the publisher could not have inserted herself, and marks it `unverified`. Within the retention the restore takes it from the store's
records, and after that a member who was there must restore. Dropping such parents was tried first, and marking them keeps the data for an admin to read.

The history still has the referenced keys. So a quiet circle is checkpointed once the store has forgotten a delete that came after its last checkpoint. That needs no clock of its own, and stops when the deletes do.
It is about one small checkpoint for each circle in a retention. That was not measured at scale.

**The endless `Forget`.** A circle's nulled references are renewed and not forgotten, so they were due again after every retention. A device now logs a `Forget` only if it would do more than renew.
