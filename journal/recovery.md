# Recovery that gives an admin no way into a circle

With 30,000 devices some are lost every day. A nurse who lost her only phone came back as a second user, in no circle, and the rows that named
her named a stranger. Nobody could be made an admin after joining. A circle whose members had all left was gone.

Every remedy has an admin make a code, and whoever makes a code can use it. So each option below was judged by one question: what does
an admin read if she uses her own code, and runs the relay?

## Replacement

**The user's id stays, and her time in the store is cut into spans.** A membership period counts only within the span that it began in. One entry
therefore takes her out of all her circles, and no circle's roster changes, as with a revocation. Chains of devices for each user fit this: a
chain would start with each span.

**Old devices are revoked when the code is used, not when it is made.** The other way shuts out a thief sooner. But a code that then expired
would have emptied her circles and promoted heirs for nothing. An admin who suspects theft revokes the device first, and the code still works.

**Confirming is its own change, and not an add.** Three holes came from treating it as one:

- An app that adds whoever is missing from a team would have let the admin in with nobody asked.
- A manager who queued an add offline would have wrapped the key for whoever held the user's keys by the time she synced.
- An admin could wait until the manager had checked, and replace the user again. So a confirmation names one replacement.

A first draft ended the old membership period at the replacement's position, when she was confirmed. That changes the past: a late reader would have found
the epoch open between the two entries, and an early one closed. The period now ends at the confirmation, which closes the epoch itself.

## An invited person in a circle

| option | an admin outside who keeps the invite's secret | the new member gets the key |
| --- | --- | --- |
| wrap the key for the invite | reads the circle's whole history, and nobody can tell | at once |
| a second code, from the manager | reads nothing | once each manager has handed her a code |
| **wrap it only if the invite's maker is a member** | reads nothing unless she joins with it, and the real person's code then fails | at once, or when any member next syncs |

The third leaves an admin what she had before, which is to pose as a new user in plain sight. It needed no new message, because a device that
lacks a key already asks for it. The second is stronger, but a new hire in eight teams would need a code from each of their managers.

## The custodian

Naming a custodian later cannot be made safe. For existing circles it needs each manager's agreement, and a manager can already add a read-only member. For
new circles it would give an admin every circle that someone creates without noticing. So she is named while the founder is alone in the roster, and
never replaced. Her key is an ordinary paper key, and is not split into shares.

She counts for no vouch, or no circle with one other member could ever be trimmed. The simulation then found, in 3 of 300 seeds, that she was offered that
member's checkpoint where she could have replayed. She now replays while she can, like any newcomer.

## Consent

**The second admin makes the same change.** A proposal only records that the first has asked for it. A wrapper around the change was the other option, and every
place that reacts to a revocation would have had to unwrap it.

**The limit counts users between consents, and not in a day.** A limit for each entry is passed by sending many. A limit for each day rests on a relay's
clock. The price is that an admin who revokes 5 users a day, with a limit of 50, needs a colleague every ten days.

A store with two admins, one of whom has lost everything, cannot remove her. A waiting period would end that, but it too needs a clock.

## Rights that come back

An item that was shown as rejected must never enter the log, although a copy of it may be on an old connection. That used to hold for the store's changes because no
right ever came back. Now one can. Each roster change therefore names the store's latest change that its author had seen, and is stale if she has been given a right since. That
costs 1 to 5 bytes.

Standing an admin down closes her epochs. Otherwise a spanning write on its way could apply in one audience, and lose in another for want of her right.

## What the simulation saw

In 1,000 seeds there were 445 joins with a replacement code, 267 confirmations, 357 joins with a paper key, 70 joins into a waiting circle, 77 consents
and 32 refills by the custodian. Ten mutants drop one rule each. The one that lets a queued add trust new keys was not caught at first, since no action queued an add
before a replacement. One now does.

Consent is never required in a run that has a lying member, because the run must be able to end by revoking her.

## A pass for a person who is added before she joins

At first the invite alone led into the circle, and an admin who used it herself was in. Keeping the key from the invite did not help, since any member's device
answers a member who asks for it.

| option | why not |
| --- | --- |
| The manager confirms the person after she has joined. | The manager must come back. |
| The manager makes the invite. | Only admins may enrol users, and a person can be put in several circles. |
| Always ask for a secret of the manager's. | It is needless where the inviting admin is in the circle, as in most small stores. |

So the add names the keys of a pass, and the person enters by signing with it. The invite alone is enough only while its maker is a member. The pass derives from the
manager's seed and the person's id, so nothing is stored and it can be shown again. The add also wraps the circle's key for it, so no member need be online.

Two races needed care. The maker may be removed before the invite is used, so a removal bars her invites. And the invite may be used while the add is still on the
manager's phone, so the add remembers who was only invited when she asked for it.
