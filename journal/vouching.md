# Vouches in place of disputes

## The problem

A checkpoint used to count unless some reader disputed it. Attacks from outside, at 01f9c3e, showed both halves to be wrong.

- **Silence meant yes.** A witness forgot a pin after its first manifest, and the relay did not. A member logged a true, empty
  manifest and then a false base for the same pin. No reader compared the second, and every newcomer got her rows. Keeping the pin
  closes that one hole, but a false base was also believed for as long as no witness was online.
- **Any no was believed.** One dispute of 129 bytes made every device that had loaded the checkpoint drop its rows and replay.

Now another user must say yes before anyone loads, and no entry makes a reader drop rows.
[The rules](#the-rules-of-vouches) are at the end. The options below were weighed by argument, not measured.

## The choices

**What a vouch names.** It could repeat the digest, sealed. It names the manifest's signed digest instead, in the clear. So the relay
can refuse one that does not match, and a member who withholds an epoch's key cannot make a vouch unreadable.

**Which manifests need one.** Only the last of a load. The loader compares the sum of them all with that one's digest, and a witness
opens no chunks, so a vouch for an earlier one would add nothing. A member who has been away owes two vouches for each publisher and
not one for each tier. The last manifest's vouch is also always after the trim point, so trimming needs no rule to keep it.

**When there is no second user.**

| rule | what goes wrong |
| --- | --- |
| The publisher was alone at the manifest. | A manager removes the others, publishes, and adds them again. Or a creator gives each of her first colleagues other rows. |
| The publisher is alone now. | She publishes while they are there, and removes them for one round of trimming. |
| Always require a vouch. | A circle of one is never trimmed, and holds back the ledger on every device. |
| **She has been alone ever since the pin.** | The first newcomer replays. |

If the log has been trimmed for such a checkpoint, newcomers get that one and none of her later ones, so they all start from the same
rows. At first that was the only one that they could get, so if it was false they could never load the circle, although she had its rows. Nobody
could vouch for her later ones. Offering any of those would let her give each newcomer different rows. So the last resort has three conditions:

- The loader has found the trim point's checkpoint false, and no confirmed one is left. A missing key or chunk does not count, since she chooses who lacks a key.
- She has been the only member at some time since the trim point. Everyone else has then had to load the circle, and has failed in the same way.
- It is the earliest full checkpoint of hers that the loader has not found false. So all newcomers arrive at the same one.

**One vouch from thousands of followers.** Choosing a voucher by rule fails when that device is offline, as most are. A random wait that
grows with the membership needs no agreement, and the relay refuses those that cross.

**Bad chunks.** Disputes also told the relay to stop offering a checkpoint whose chunks do not open. Now each loader refuses it for
itself, and its list holds 64. When that overflows it asks for the trim point alone, where one of two users' bases is good. Refusing by
publisher would not do, since a wrong digest does not say which tier was at fault. The loader also asks for a new base, and publishers
answer ever more seldom.

## A false `BadCheckpoint` after a restart

A relay offers a circle only as far as the session has been sent the log. After a restart it reads old blocks from disk, so a session could
ask before it had reached the checkpoint that the circle was trimmed for. The empty offer meant "not yet" to the relay and "no route" to
the device. An offer now says at which position to ask again, and the relay sends that block whatever the device's cadence.

## How a checkpoint is made and checked

1. The publisher exports the rows in slices, each a short transaction, while the log goes on, and uploads the sealed chunks.
2. It logs a **pin**, an entry that marks the checkpoint's position. Every reader that reaches the pin notes its own digest there.
3. At the pin it exports what changed since it began, and logs a **manifest**, which names the chunks and states the
   digest. The chunks' key is inside it, encrypted with the audience's current key.
4. Another user's device that noted the same digest logs a **vouch**.

| who | checks | if it fails |
| --- | --- | --- |
| the relay | the publisher's authority and epoch, that every chunk is durable, and that the pin has had no other manifest | the manifest is refused |
| a loader | that the last manifest has another user's signed vouch, or needs none | `RelayTampered` |
| a loader | each chunk's hash and seal, the digest of what it loaded, and that its chain and its authors' sequence numbers are those that the relay states | `BadCheckpoint`; it asks for another load plan |
| a reader that followed the log | the stated digest against its own | `Diverged`, naming the publisher; it does not vouch |

Beside rows, a checkpoint carries each author's latest sequence numbers and its count of writes, so that a relay can
neither repeat a write that the device loaded past nor simply drop one of the device's own. A delta checkpoint has only those that
changed, at about 7 bytes each.

A loader that finds a checkpoint bad refuses it, which affects no other device, and logs a request for a new full checkpoint. A
publisher answers the first request at once, and then pauses: a minute, and twice as long each time, up to about an hour.
`BadCheckpoint` and `Diverged` come as `Event::Trouble`; a sync fails only if no load plan is left. The device then asks
for a new one every 2 seconds, and tries the broken ones again ever more seldom, down to every eighth time.

A small delta checkpoint is published about every 1,000 writes, and each of three larger levels spans eight of the level below. A
new full checkpoint follows when there have been as many writes as the last had rows, and takes the place of any larger delta checkpoint
that would span all of them. If one user published the last two full checkpoints, the
next falls due twice as soon for everyone else, since relays trim only under the full checkpoints of two. A device that has just loaded a circle leaves that to the others.
`CheckpointRules` changes these.

### Who waits for it

A device that follows the log publishes and vouches in the background, and `sync` waits for neither. A device that is about to disconnect may be
a circle's only active member. So a single `sync` with nobody following, or one while the app is off screen, first publishes and vouches for what is due.
A keeper's `sync` always does.

Either way a device takes on at most 16 circles, whose checkpoints it publishes side by side, and then pauses for ten seconds (`spread_ms`). A single sync
ends there. So a supervisor in thousands of circles does a few, and leaves the rest to their other members or to later syncs.

## The rules of vouches

A loader cannot tell whether a checkpoint's digest is the one that the log leads to. A device that followed the log to the
pin can, and says so in a small entry that names the manifest. A load needs a vouch only for its last manifest, since the
rows that all of them add up to are compared with that one's digest. Until there is one, a device loads an earlier
checkpoint or replays, which is slower and gives the same rows.

For a circle, any other user in it may vouch, even a read-only one. For the store, any other user who is an admin or a named keeper may. If the only one has lost her devices, revoke or suspend them, and trimming goes on without her.
**If there has been such a user at any time since the pin, a checkpoint needs a vouch** before relays trim for it or devices load it. So does one whose publisher has lost the right to publish.

Loading has one exception. In a store with at most one named keeper, a user who may not vouch loads without one, as long as the publisher has her right.
A user who may vouch does so only if she can neither replay nor load a checkpoint that has one. Either device has then taken one user's word, so it
does not vouch, and it publishes nothing while that user could vouch for it. That ends when it reads a vouch for rows that it has had, or loads a checkpoint
that has one. If nobody else is left to vouch, run `circlestore reload` on it.

Followers wait a random time before vouching, up to half a second for each member and 30 seconds at most, and say nothing if
they read another's vouch first. The relay refuses a second, so the log has one for each manifest. A device that was offline
vouches when it has caught up, for each publisher's latest full checkpoint and latest delta checkpoint. A vouch stays good after its author has left.

| situation | loading | trimming |
| --- | --- | --- |
| The other members are offline, or withhold their vouches. | From the last vouched checkpoint, or by replay. | Waits for one of them. Removing those who never sync ends the wait. |
| The others have left. | From the last vouched checkpoint, or from any that the remaining member publishes afterwards. | On her word, once she has been alone for the retention. |
| A circle of one gets its second member. | The newcomer replays, and then vouches. If the log is trimmed, she loads the checkpoint that it was trimmed for, and replays the rest. | Needs vouches from then on. |
| Every checkpoint that a circle was trimmed for is false, and a member with the rows has been its only member since. | A loader asks her for a full checkpoint, and takes the earliest of hers that loads, with no vouch. | Needs vouches, which those loaders then give. |
| A reset gives up an epoch. | Checkpoints from that epoch on are void, vouched or not. Earlier ones keep their vouches, which need no key. | As before. |

## What is pruned

| what | where | when |
| --- | --- | --- |
| writes, manifests and chunks | relays | once vouched checkpoints, of two users where there are two, have covered them for the retention period; see [relay.md](../docs/operating/relay.md#trimming) |
| a device's copy of its own writes, which it sends again [after a restore](../docs/operating/restoring.md) | that device | after the retention, when it loses their audience, or when a migration destroys rows |
| a device's encrypted copy of an old key | relays | once that device has the next key, and the log has been trimmed past it. The newer key decrypts the older |
| the keys of a member who has left | relays | once the circle's log is trimmed past her leaving |
| receipts of writes | relays | beyond each device's latest 4,096 |
| the reference history | devices and full checkpoints | after each full checkpoint of the store and each load, as far as no circle's checkpoints still need it. Where there are two keepers, two users' checkpoints must have said so |
| which writes lost | devices and full checkpoints | once they are outside the [loss window](../docs/guide/catching-up.md#the-loss-window). That is counted back from where the reference history starts or, in a circle, from the earliest start of a delta checkpoint that is still to be published |
| which rows changed | publishers | up to where their next delta checkpoints start |
| applied outbox items | devices | after 10,000 later items |

Conflicts, and lost or rejected outbox items, are the app's data: they stay until they are resolved or dismissed.

Nothing that no checkpoint covers is ever dropped. So a quiet circle's members publish one whenever the store has forgotten a delete that came after their last.
**One circle whose members have all stopped syncing** holds back the reference history on every device, and in the store's full checkpoints. That has the referenced keys of
deleted rows, and none of their other values. An admin ends that by removing them from it.
A circle that has only the custodian left does so too, since she must still be able to read it. She ends that by adding a member.
