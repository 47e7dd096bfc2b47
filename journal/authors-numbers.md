# Authors' numbers in checkpoints

## The problem

A reader knows a write that a relay repeats because its author's number does not rise. A device that had loaded a
checkpoint had no numbers for the writes in it, so it applied such a write a second time. The simulation found it in 2
of 10,000 seeds. Staged, it failed by every route: a jump by tiers or by a base, a first install, a join, and a circle
brought along in the store's jump, whose writes were not checked at all.

## Options

Only the last was built. The others were weighed on paper.

| option | why not |
| --- | --- |
| Refuse a write whose claimed head is older than the checkpoint | Honest writes are like that: a device sends its outbox before it has caught up. |
| Each write signs a position after which it is void | Bytes on every write, to save bytes on one in a thousand. |
| All the numbers in the manifest | Manifests go to every live device, and 30,000 ids with their numbers are 300 kB. |
| Numbers in the chunks, under the rows' digest | Two more 2 kB hashes for every write. And a publisher who states a number too high makes an honest write look repeated, so the loader stops before it reads the dispute. |
| **Numbers in the chunks, and the relay states their hash** | Chosen. |

A lie now takes both the publisher and the relay, as it does for the chain. Witnesses need not hash anything. The relay
hashes an audience's numbers once for each pin, and a loader once at the end of its load.

## Keeping tiers light

A tier has only the authors who wrote in its stretch. Each is named by the position at which it enrolled, not by its
random 8-byte id, and a chunk stores an integer as the difference from the one above. With random numbers up to 10,000:

| | authors | bytes of the whole checkpoint |
| --- | --- | --- |
| a base | 30,000 | 71,289 |
| a small tier | 1,000 of those | 3,832 |

[Serials](serials.md) have since put two more integers beside each number.

## What it broke

The staged test of a stale checkpoint stopped working, because the loader now saw through old chunks by their numbers,
with no witness. Its liar now adds the true numbers to the old rows, and the old lie is a test of its own.
