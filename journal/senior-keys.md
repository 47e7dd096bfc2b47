# A senior paper key outranks every phone

## The problem

A phone had all of its user's rights, and a paper key had no more. So a thief with the only admin's phone could end her key, or appoint himself and stand her down. Of two admins, a thief could suspend the other's device and keys.

[An earlier page](rival-admins.md) saw that a thief with the phone and a finder of the paper leave the same log, and so preferred neither. We now prefer the paper, because phones are stolen far more often than locked papers.

The options were weighed by argument. Only those in bold were built, and nothing here was timed.

## What the key does

| option | outcome |
| --- | --- |
| Using it undoes what single devices did within the retention. | A founder who loses her phone a day after appointing a colleague would stand him down unasked. An admin who comes back is in no snapshot's line of signers either. |
| **A phone can only give notice, and the key's device may overrule new admins.** | Nothing is undone, so no history changes. Her right never lapses, and she chooses whom to shut out. |

The key is used up by its use, and a thief who is still in could revoke its device at once. So the device takes the key's rank. A stolen device with that rank would be worse than before, so the rank moves on to the next key that it prints.

A key counts from the later of its printing and its user's appointment. Otherwise a thief would appoint an accomplice who has an old key.

## Time

| option | outcome |
| --- | --- |
| A relay refuses a change that comes too early. | A device could not tell which keys to leave out of a revocation, so a stolen phone's would be refused as a whole. Holds and suspensions are readers' verdicts, and would need the time too. |
| **An entry says how much of the log is a retention old.** | Every verdict follows from the log. It is logged only when it changes something, by whichever device next connects. |

A relay checks that entry by the store's calendar, which no wrong date moves. The calendar is up to two trimming rounds late, so the check allows that much: an hour at the most.

## The first key

The first version made any key senior at once that an only admin printed. A thief could then print one on her phone, and her laptop could no longer end it. So that holds only while she has one device.

A thief can print the first key of an only admin who has none. So `init` prints one at a terminal. It prints none for a script, whose output may be logged. A key in the device's folder would be stolen with it.

## Not done

Revoking an admin's device still leaves the users whom it has invited. Most lost phones are not stolen, and suspending those users would lock out every recent hire.
