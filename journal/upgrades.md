# Upgrading without a flag day

Until version 5, one number covered every format, and a mismatch was refused. So a relay and thirty thousand phones had to change at the same moment, and a folder with pending writes could not be opened by the next library.
[Formats and versions](../docs/reference/formats.md) has the rules that replaced this. Here is how they were chosen.

## Who says how a write is read

Messages and files have two parties, and the usual means serve. A write has thousands of readers, who must reach one verdict.

| option | what is wrong with it |
| --- | --- |
| Each reader skips what it does not know | Old and new devices then hold different rows. |
| A write is read by the store's format at its position | A write that is sealed before a raise and logged after it would be read by the wrong rules. Refusing it costs a round trip, and a relay would choose which rules apply. |
| An author uses the newest format that it knows | One member who updates early stops everybody else. |
| **A write signs its format, and an admin raises the most that a write may name** | Every library keeps every old format's rules. |

The last was chosen. It was cheap because the outbox already held writes unsealed, so nothing pending is ever in a format. The short forms of a write imply format 5, so naming it costs no byte. In format 6 a write takes a few bytes more, and its padding.

A raise is not an item in the admin's outbox, where a relay that is not yet upgraded would hold up every write behind it. It is a wish that the device keeps, and sends once the relays can follow.

## When a cluster converts

An operator's command would be one more step to forget. Converting as soon as the last relay is upgraded would leave no way back at the moment when one is most wanted. So relays convert by themselves once every lease has said the new format for an hour.

## A real change of each format

A conversion that changes nothing proves nothing, so version 6 changes each format in some small way that was wanted anyway.

| format | version 6 |
| --- | --- |
| wire | A relay says that it is stopping, and that a raise must wait for other relays. |
| store | Parts and names are padded to 32 bytes. Checkpoints pack times. |
| code | A paper key is in an alphabet that can be copied by hand. |
| folder | Members have an index by user, and the folder keeps a wish for a raise. |
| page file | It has a spare header. |
| peer | A relay says when it cannot answer. |
| log | It keeps each store's size, and packs etcd's batches closer. |

The fixtures were written by the commit that declared version 5 stable. The tests cut each conversion short at every step.

## Noticing a change

Golden vectors show only the values that someone thought of. The first test for the rest followed type names from each format's root. It failed, since several crates have a `Header` or a `Tag`.
The test now lists every serialised type and every table, and assigns each to a format by its file's path. It cannot see a change of a verdict that changes no type. For that there are only the fixtures and review.

## What was found on the way

- **A write that is given back after a restart hides its format from the relay.** A member could have wrapped a format 6 write in a format 5 one, which new devices would apply and old ones would not. The inner format may now not exceed the outer. This was found by writing the rules down.
- **Two versions cannot share a target folder.** Cargo took one's crates for the other's, so `./run upgrade` builds the stable commit apart.

## The mixed fleet

Release builds of both versions, on one overloaded machine: twelve devices, three relays, and 7,140 writes at 94 a second. 638 were pending when their device was updated. Every one was on every device exactly once at the end.

In the simulation, 280 seeds held. Seventy raised the store's format, and 80 devices that had stopped with pending items were updated.

## What is left

- The Python reader was written by the author of the protocol's pages, who had read the code. It shows that the pages are enough for what it checks, not that a stranger would find them so.
- The simulation's old versions are today's code, told to know less. Only the fixtures and the fleet have the real old program's bytes.
- A browser's storage is converted by the same code as a folder, and has no fixture of its own.
- A raise needs no second admin, although it stops every old device.
