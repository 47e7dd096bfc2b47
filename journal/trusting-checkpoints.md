# On whose word a relay trims

Disputes have since given way to [vouches](vouching.md). The rule of two bases stands. [A lone keeper](lone-keeper.md) now needs a vouch too.

## The problem

Before trimming, a replay could get round any lie. With it, one member could publish a base whose chunks do not open, or
seal one with a key that she gave nobody. If no loader came within the retention, the relay deleted the only true history.
In the simulation 8 of 2,000 seeds (at 7b1b87a) ended with an audience that some device could not load. The checker excused
them by a loose rule, and skipped every check of liveness in the whole run.

## The options

Only the last was built. The others were put aside by argument.

| option | why not |
| --- | --- |
| A second user attests the digest | A witness never opens the chunks, so a base with a true digest and false chunks passes. That is one of the simulation's three falsehoods. |
| A second user loads the checkpoint, and attests that | It needs a new kind of entry, a download, and a second copy of the audience on a phone. Publishing a base costs no more, and exists. |
| Trust only a manager's checkpoints | Anyone is the manager of a circle that she made, and a manager's phone can have a bad disk. |
| Any reader may publish a new base | It is there already, but helps only while some device has the rows. |
| Two disjoint chains of base and tiers | A loader that finds a wrong digest cannot tell which link was false, and may refuse true ones of both chains. A base alone can be blamed. |
| **Two bases, by two users** | |

The floor is the earlier base, and both are kept. If the earlier is false, the later loads. If the later is false, the
earlier and the log do. The relay needs no new message, and checks nothing that it cannot see.

**Getting a second base.** Left alone, a circle's busiest device publishes every base. Seconding each at once would double
the uploads, and make a phone that had just joined a large circle upload it again. Instead the next base falls due at half
the distance for everyone but a user who published the last two.

**The price.** A floor lags by one base. Over the same 2,000 seeds relays trimmed 57,718 entries, where they had trimmed 67,132.
A circle in which one of two writers never syncs is never trimmed. A large quiet circle now needs a base, and not only a
tier, to let the ledger go, so it gets one after eight times the stale distance.

**The store.** Most stores have one keeper, and must still be trimmed. A keeper is named by an admin and is trusted with
this, so one is enough. Naming two turns the rule on.

## The store's first key

It seals the schema, so no reset can give it up, and one false link in the back chain hid it from every later device.
An opening now carries a link to each of its author's keys that no later one leads to. An invite, a link or an add first opens
such an epoch if there is more than one. A new device keeps its code's keys, so it has all that its inviter had. With one link the
encoding is the same as before.

## A reset against a rising floor

The sequencer refused a reset under the floors that it had last heard of, while any relay could be raising them. In a cluster
the log is in etcd and the floors in PostgreSQL, so reading them afresh would only narrow the gap. Now the session writes the reset
into the floors first, on the same condition as a raise. The hold ends when the log has any opening of the epoch that the reset
would open, since the reset is then in the log or stale. No clock is involved. A reset waits out a failover of PostgreSQL; no other
entry does.

**A wrong guess.** I made a floor bar resets even where nothing had been trimmed, since the ledger may have been pruned by it. Seed
1503 then had a circle that no reset could cure, with its whole log still there. A circle now gets no floor until the store's has
passed its first write.

## A device that waited for a key for ever

The stricter checker found this at seed 7680. A device lacked a circle's first key. Its publisher later made a base under an epoch
that the device could open, and the log was trimmed for that, so no reset could give the old key up. But a load that waited for a
key never asked the relay again. It now starts over at each base that it can open, and at each opening. Where the log is trimmed,
it also refuses a manifest that it cannot open, and waits only once no other is offered.

## What is left

The checker now writes off one audience, and only if no reader's device has its rows and the engine has no true route that
a reader's keys open. It also checks at every trim that the checkpoints reach as far without any one user's.
[security.md](../docs/internals/security.md#limits) lists the ways in which an audience can still be lost.
