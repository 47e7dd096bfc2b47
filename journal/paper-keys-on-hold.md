# A paper key that outlasts its user's last device

## The problem

A thief prints a paper key on a user's only phone. An admin revokes the phone, and the revocation spares the key, since it may be the owner's last way into her own circles.
The key went on getting every new key, and the thief read a write that was made after the revocation ([admitted-10](bugs/admitted-10-a-revoked-phones-descendants.md)).

That page says that no fix exists, because the owner and the thief leave the same log. That is true of the log. But people can tell them apart, by a safety number, as they do after a replacement code.

## The rule

A user whose last device is revoked is on hold. She gets no new key and logs nothing, until an admin and then each circle's manager confirm one device of hers.

| choice | taken | why not the other |
| --- | --- | --- |
| Hold the key whose maker was revoked, or the user? | the user | A thief can link a second device, revoke the phone from it, and sign that one out. No rule about makers covers every such order. |
| Only if someone else revokes the device? | always | A thief can sign the phone out himself. The admin's revocation then changes nothing. |
| Treat the key as a replacement code? | no | That begins a new chain of keys, which ends her place in the circles that only she is in. |
| Is she a member meanwhile? | yes | Otherwise a circle whose members are all on hold counts as deserted, and "was she alone at the revocation" needs history that snapshots forget. |
| Circles first, or the store? | the store | The admin picks one of several devices and so ends the rest. Each manager then checks one number, and every later device descends from it. |
| The number is made from | the device's full keys | A device's id has only 64 bits. A device that claims to be hers shows its own number, so that the owner never reads out the thief's. |

The only admin is not held, since nobody could confirm her. An admin on hold does not count as the admin that a store must keep. The custodian's normal state is to have only a paper key, so her own revocation holds nothing.

## What failed

- **Treating the withheld key as any missing key.** The first version left the device in `BadKey`. It then had no rows at all, not even the schema. A block waits whole for a missing key, and a circle loads only once the store has
  reached the device's own join. So the device now passes over the store's later writes, shows the rows as they were at the revocation, and reads the store again once it is confirmed.
- **Loading a checkpoint.** A new device asks for its first offer before it has read that it is on hold, and the newest checkpoint has a withheld key. It now asks again, for a replay.
- **Holding everything that names the user.** A replacement code for her was then left out of openings, while the relay still counted it. The simulation's first 50 seeds with a hold showed it in 11.
- **A confirmation that crosses her removal** was rejected as `KeysChanged`. It is `Superseded`.

## What it costs, and what is left

An honest user who is on hold needs an admin before she can write, even to her own circles. If the log has been trimmed past the revocation, she sees no rows until then, since every route to the store needs a new key.
A revocation that was logged before format 7 holds nobody.
