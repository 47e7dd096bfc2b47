# Two cursors, and one transaction a batch

## The problem

A device that returns after three days has two needs that pull apart. Its queued writes should be saved at once, which
takes current keys. Its rows should become current, which takes much longer. And every write that it reads must be
judged by the roster *as it was at that write*.

## Options

These were weighed on paper. Only the chosen one was built.

| option | why not |
| --- | --- |
| One stream, one cursor | The simplest, but queued writes wait for the whole catch-up, and a checkpoint cannot jump a roster, which must be verified from its start. |
| Two copies of the rosters, one at each cursor | Twice the memory and twice the work for 30,000 devices, and replaying a circle would need a third. |
| **Rosters that keep their history** | Chosen. Every question takes a position, so one copy serves the head, the data cursor and any replay. |

With history in the rosters, nothing has to be pushed from the store's roster into the circles'. Whether a circle's
epoch is open is a pure function: no removal since it opened, and no member lost a device since. A revocation of 2,000
users touches no circle, on the relay or on any device.

## What reading ahead broke

**A write could be saved twice.** Suppose an old connection delivers a device's write W and then its roster change R,
late. The device reads R first, since rosters run ahead, takes it as its latest entry, and sends W "next". The
sequencer sees a correct predecessor. So a device's latest entry now advances only through consecutive numbers
(`Pipeline::saved`), and it sends nothing while there is a gap.

**A rejection could be wrong.** The roster says "removed" while an earlier copy of a write may be in the log, before the
removal and after the data cursor. So a write is rejected only by a device whose two cursors are level.

**A rejected change could come back.** An add sent on a dead connection, rejected after its author's removal, would be
admitted if the author were added again before it arrived. A change now carries the position at which it was decided
on, and stays dead once its author has left since.

## A false head must not look like tampering

Each part names the chain head that its writer saw, and a reader that finds it wrong stops with `RelayTampered`. But
then any member could stop every reader by signing a false head. So the relay checks the same claim by the same rule,
and the two can differ only if the relay is at fault. The relay cannot keep every head of every audience, so the rule
has a window of 128 entries, the same on both sides; an older claim passes unchecked.

## Where the design was changed

- **A reset needs no checkpoint.** The plan was a new epoch and a base that every reader loads. Instead the opening
  names the epochs that it gives up, and every reader counts their parts as `Malformed`. It works by replay, and nobody
  has to believe the manager about rows.
- **Any member may open an epoch, closed or not.** A device that lacks the open key would otherwise block its whole
  outbox, in order, behind one circle. Allowing it gives a dishonest member nothing: making and cancelling a code
  already closes every epoch that she is in.
- **Nothing that a device mints is kept.** It learns its own key from its own wrap, like everyone else, so it does not
  matter which variant of an opening won.

## Rebasing

The app's tables hold confirmed rows with undecided writes on top. For each batch of messages the device undoes those
writes, folds, and applies them again, all in one transaction. The cost is the number of undecided writes, for each
batch and not for each entry, and a slower rebase makes the next batch larger, so it limits itself.

Only local commits wait for the disk. A sync's transaction can be lost in a power cut, whole, and is then read again.
