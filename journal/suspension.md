# Suspension, and consent by default

## The problem

One of two admins could revoke a circle's members. Their devices then erased its last keys. A store could require consent, but that was off by default, and it did not
cover this case: revoking a circle's only members was allowed within the admin's number, so that a stolen phone would not wait. The same reason had kept
[admitted-17](bugs/admitted-17-a-read-only-admin-takes-over.md) open. A revocation did two things at once: it shut a device out, which is urgent, and erased it, which is not.

One design was built. The others were reasoned about, and nothing here was timed.

## How a suspension is logged

| option | outcome |
| --- | --- |
| Revoke as before, and let a new entry open the device's span again | Not built. A span has one start and one end everywhere: in memberships, snapshots and chains of devices. An heir would also have taken over meanwhile. |
| New changes `Suspend` and `Reinstate` | Not built. They would repeat what proposals have: a list, a consent, a retraction, and the races between those. |
| A proposed revocation suspends, and any admin may retract it | Built. |

A suspended user stays a member, so no heir takes over. That is what closes admitted-17. Her device is like one that has been offline, so coming back needs no code of its own.
The first sketch had `Rosters::access` deny a suspended device. A device purges the circles to which it has no access, so that would have erased the very rows in question.

A proposal used to end with its author's device, her right, or the need for consent. One that suspends does not, or a stolen phone would come back unasked.

A revocation says in its entry whether it may take a circle. Checking on the only admin's device alone would miss a member who leaves while the entry is on its way.
Making `--destroy` a suspension followed by a revocation needed no such mark, but closes every epoch twice.

## What the default is

Consent turns on when a store has two admins and has never chosen. That one rule covers an appointment, an admin's invite and the raise of an older store.
A store that turned it off in format 6 has chosen, and stays so. Format 5 kept no trace of that.

The default has no number. An admin's count only runs up, so with any number some later lost phone would wait.

## Another admin's phone

Of two admins with a phone each, the log cannot show which is the thief. Either nobody can shut the other out, or whoever is first can.
The first keeps a stolen phone reading for good, which was not so before. So by default a revocation that names a device suspends it, even an admin's.
A suspended admin still counts, or her suspension would leave a lone admin who may destroy. The cost is that a store whose second admin has lost everything, and has no paper key,
can never again do what needs consent. A store that sets a number keeps the earlier rule.

## What the device shows

Its queries fail with `Suspended`. Empty results would need the rows moved out of their tables and back, and an app could take them for the truth. The outbox and the
directory stay readable, since apps and the command line read them before they sync.

## What the first version got wrong

It took a reinstated member for a holder of keys that she had missed ([defaults-1](bugs/defaults-1-a-reinstated-member-lacks-keys.md)). It also met the holds on paper keys badly
([defaults-2](bugs/defaults-2-a-confirmation-needs-consent.md), [defaults-3](bugs/defaults-3-reinstating-ignores-holds.md)). Its story found none of these: it has no paper keys, and lets everyone sync after a reinstatement.

## The simulation

The main story's founder declines consent, since its remedies rely on one admin. She does so in the store's first entry: an entry of its own changed the course of every seed. Its runs that set a number do meet suspensions, and end by reinstating everyone.
The default has a story of its own, `suspending.rs`.
