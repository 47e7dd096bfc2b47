# What a code names, and what it opens after its use

## Every circle, in a short link

A link named at most 24 circles, so a relay and a former manager could give the new device [false members for another](bugs/review-10-who-can-sign-a-snapshot.md).

| option | outcome |
| --- | --- |
| Name them all in the link. | At about 20 characters each, 1,000 circles fit no QR code, and 8,000 no command line. |
| One hash over all the rosters' heads. | The new device cannot work it out once any of them has had a later snapshot. |
| Refuse snapshots of circles that the link does not name. | The attack needs no snapshot. |
| Put the list in the signed change that makes the link. | Every device would download it, and snapshots would keep it to check that signature. |
| The link has the list's hash, and relays keep the list beside its wraps. | Built. |

Wraps already go only to their recipient, and are deleted when a code ends. So neither engine changed. The list needs no sealing: its hashes are salted with the code's seed.
The bounds of 8 managers and 64 admins' devices went too. Up to 512 bytes stay in the code itself, which then needs nothing from a relay.
A relay that withholds or alters the list makes the join fail as `InviteEnded`. That accuses nobody, since an honest one can have lost it with its log.

The simulation has no user with so many circles, so only `attacks/long_links.rs` covers this.

## A used code

A used code that leaked [opened the store's writes](bugs/admitted-bb-a-used-code-opens-kept-wraps.md) until the next revocation, which in a small store may never come. Only a new key ends that.

| option | outcome |
| --- | --- |
| A join closes the store's epoch. | Not built. Every writer would wait for 2.7 MB of wraps at each join, with 30,000 devices. |
| The new device opens an epoch at once. | Not built. A join must wrap the newest key, so each opening sends back all joins and invites that are on their way. Enrolling everyone would take a number of wraps that is quadratic in the devices. |
| It opens one when the code would have expired. | Not built. That needs no clock on the device, but leaves a week for an invite. |
| It opens one after ten minutes, or a second for each device of the store, unless someone has. | Built. |

So the leak is bounded, and not gone: 8 hours with 30,000 devices, and until the new device is next online. The wait goes by the device's own clock, since the relay is the attacker here.
Devices that joined before this version kept no time, and open nothing.

At first the opening went ahead of the outbox, like other upkeep of keys. A test with a clock that is set back showed that a write then waits behind it. It now goes when the device has nothing else to send.
