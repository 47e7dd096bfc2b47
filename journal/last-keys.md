# Who keeps a circle's keys

## The problem

A removed or revoked device erases its keys. So a change that would take a circle's last key is refused before it is logged. [A later page](shown-keys.md) covers members who only seem to have the keys.

The check counted a member as a holder unless one of five listed cases said that she lacked a key. It looked only at an admin's revocation of others. Independent testing erased a circle without
`--destroy` in five ways: [roster-1](bugs/roster-1-handover-to-a-user-on-hold.md), [roster-3](bugs/roster-3-signing-out-erases-a-circle.md), [roster-5](bugs/roster-5-an-ask-unguards-the-circle.md),
[roster-11](bugs/roster-11-two-suspensions-erase-a-circle.md) and [known-17](bugs/known-17-a-lost-phone-counts-as-a-keeper.md).

## The rule

For each of a circle's keys, a change that ends a device which **may** have it must leave one which **surely** has it.

A device or a paper key surely has a key if some change had to wrap that key, or a later one that leads back to it, for it or for one from which it descends (`roster/sent_keys.rs`). It does not count
while it is suspended, or its user has a replacement code out. The rule is for each key, because a reinstated member can open an epoch that skips one. It is for each device, because a tablet can miss
a key that its user's phone has.

## The options

They were weighed by argument. Only the last was built.

| option | why not |
| --- | --- |
| Add the new cases to the list. | Each new way of withholding a key would erase circles until someone listed it. |
| Record each wrap's recipient in the roster. | It changes every circle's snapshot, and the same facts follow from periods that the roster has. |
| Erase only after a remaining member has acknowledged. | A stolen phone would keep its rows for as long as nobody syncs. |
| **Derive who was sent each key.** | |

The roster forgets one thing: who was answered before an epoch's last asker. A member whose removal would be refused for that alone first opens an epoch, which sends every key to everyone.

## Silent devices

This guess has been [replaced](shown-keys.md).

Only a relay has times. It counts a device as silent if that has logged nothing within the retention, and has had no session on this relay. The first half is durable and the same on every relay. The second is
in memory, so its loss errs towards keeping keys. Having every device log a sign of life would be exact, but an idle store would then grow for ever.

## The check

The simulation's story `handovers` mixes adds, leaves, sign-outs, revocations, holds, passes and backups under default settings. At its end some device must read all of each circle's applied notes.

## A phone that was lost lately

This reasoning took rows and keys for one thing. They have since been [separated](shown-keys.md).

Ben leaves a circle, or is revoked. Cleo's phone is offline in one history, and destroyed in the other. Nobody can tell which. In the first, Ben's device must erase its rows at once, and if it is revoked its keys too.
So in the second nothing is left that opens the circle. Only giving up one of those promises helps.

| option | why not |
| --- | --- |
| Only the author's own device counts. | Nobody can leave a circle without `--destroy`, and every revocation of a member of someone else's circle only suspends. |
| Suspend, and finish by itself once a remaining member has connected. | A stolen phone is often online for minutes, and would miss its wipe. Each such revocation closes every epoch twice. A removal has no suspension. |
| The leaver keeps the keys, sealed for the remaining members. | Their secret is what was lost. |
| She keeps them sealed for an admin. | An admin with a wiped phone then reads the circle, and a revoked device never connects again to learn that it may drop them. A former member would also need the right to let herself in again, which no snapshot's line of signers allows. |

A handover would also only move the moment. If Cleo loses her phone a minute after it, the circle is lost as well. A circle with one device needs a paper key or a second member.
