# Rows go at once, and keys after proof

## The problem

Cleo's phone is destroyed. Before anyone knows, Ada revokes Ben, the circle's other member. His phone erased the last keys. A stolen phone could also leave its owner's own circle with `--destroy`, and his other devices then erased it.

The [earlier design](last-keys.md) guessed from before the change: a device that had shown life within the retention counted as a safe copy. No sign from before a change can show what is true after it.
That design rejected waiting, because a stolen phone would keep its rows. That holds only if rows and keys go together.

## The rule

A device erases its rows at once. It keeps its keys until a remaining member has opened an epoch, after the change, that leads back to all of them. Until then the change can be taken back.
An author who stays and has the keys is that proof herself. A circle with no member waits for one retention.

The proof is an opening because the circle needs one anyway before its next write, and because its back links show which keys its author has. Members now open it when they next sync, and do not wait for a write.
They do wait while the circle expects a newcomer. The first version did not, and so made a read-only heir the manager for good, just before an invited manager joined.

## The way back

The options were weighed by argument, and only the last was built. Nothing here was timed.

| option | outcome |
| --- | --- |
| Log a suspension, and make it a revocation after the proof. | Every revocation by an admin outside the circles would look different until all of them had synced: the user still listed, no heir, her codes alive. |
| Bring the device back under a new id, as a replacement code does. | The circle would have to accept new keys on a former member's word, and the folder would have to enrol again. |
| **Revoke as before, and turn that into a finished suspension if it is taken back.** | The common case is unchanged, but for one mark in the entry and one later entry that settles it. |

The chosen one rewrites history, so every earlier question must keep its answer. A suspended device already gets no wrap. A suspended user stays a member, though, and a revoked one does not: her heir may have acted meanwhile.
So the roster records her absence, and a member who is added later still accepts the heir's changes.

The first version returned her to all her circles while any one of them waited. An admin could arrange that, and so let her read a circle that had gone on without her. Now each circle decides by its own epochs.

A removal needed no new state. It can be taken back while no epoch has opened since, which the roster already shows. Nothing can have been written in that time.
A manager who returns is like an heir to the line of signers: she signs no snapshot until another manager appoints her.

## Who says that the keys may go

A removed device is sent nothing of its circle, and a revoked one nothing at all. Sending the signed proof would tell a thief what the roster did next. So a relay lists the keys to keep, and the device erases the others.
A lie costs no more than the relay's deleting the ciphertext. The settling entry is still logged, so that no relay and admin can bring a device back years later.

## What it costs

- One opening for each circle that a departure concerns, even if nobody writes there again.
- A device that signs out and never syncs again keeps its seed.
- A revocation stays open for as long as one of its circles has members who never sync.

## Replacement codes

Using one was final at first, since its user has said that her devices are gone. But the old phone or a paper key may be in a drawer, and it erased the last keys when it next synced.
Every such use is now a provisional revocation, because the new device sees no circle and cannot tell whether one is needed.

| way back | outcome |
| --- | --- |
| A third span with the first one's keys | Every old device would belong to two spans, which each check of a snapshot rules out. |
| Reinstating also ends the new devices | That is a revocation again, and would need its own consent, ranks and way back. |
| **An admin revokes the new devices as any others, and then reinstates** | The old span opens again, and the new one stays inside it, so each question about that time keeps its answer. |

A snapshot must not let a device of the reopened span descend from one of the inner span, since an admin can make up those.
