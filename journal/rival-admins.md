# When one admin's phone is a thief's, or is gone

## The problem

[Suspension](suspension.md) lets any admin shut out another's stolen phone at once. A thief could do the same to every other admin, paper keys included ([defaults-4](bugs/defaults-4-one-phone-shuts-out-every-admin.md)).
And an admin who had lost everything still counted, which stopped appointments and trimming ([defaults-5](bugs/defaults-5-a-lost-second-admin.md)).

Each option was judged by one question: is there an honest history and a thief's that leave the same log? Nothing here was timed.

## A thief against the other admins

| option | outcome |
| --- | --- |
| No paper key of an admin can be suspended or held. | Not built. The thief prints one, and can then never be shut out. |
| A suspended admin keeps her vote. | Not built. A suspended thief keeps his too, and relays would have to serve suspended devices. |
| The store's oldest paper key is exempt. | Not built. Where nobody has printed one, the thief's is the oldest. |
| One admin keeps at most one other suspended. | Built. It settles every store with three admins. |
| A paper key is exempt if its admin had it before she needed consent. | Built. A thief cannot move that position without consent. The key that `init` asks the founder to print is such a key. |

With two admins and only later keys, "Ada printed a key, and a thief suspended her" and "a thief printed a key on Ada's phone, and Ben suspended it" are one log. Whoever is first wins, until a key has become [senior](senior-keys.md).

## A lost second admin

| option | outcome |
| --- | --- |
| Consent is the default only once each admin has a paper key. | Not built. Most stores with two admins would lose their protection from erasure, to spare a few an inconvenience. |
| A suspended admin stops counting. | Not built. Any admin could then erase a circle in two steps. |
| She stops counting once a snapshot's horizon has passed her suspension. | Not built. The horizon is a relay's clock under another name. Her rival would only have to wait, since a suspended device cannot object. |
| She stops counting for the store's vouches only. | Built. |

The last gives a thief little. As an admin he can already delete the store's rows, every device that followed the log still notices a false checkpoint, and the suspended phone keeps the true rows.
She is left out only if she was suspended all the time since the pin. So "could anyone have vouched" still changes only from no to yes, which [loaders rely on](lone-keeper.md).

## What a code says of a suspected device

A code named every live device of an admin as one that may sign the store's snapshot. That included a suspended phone, a paper key on hold, and, by descent, a revoked copy.
It now leaves out the first two and bars the third. An admin who is reinstated would then be refused by a code from meanwhile, so relays take no snapshot from her until those codes are used or have ended.
