# Catching up: pins, merged tiers, and one transaction

## The problem

Replay applies about 11,000 entries a second, so a million missed writes take a minute and a half on a server, and a
join of a million-entry circle as long. The plan was checkpoints with a stated digest. Three things in it did not fit
together, and are what this page is about. What is inside a chunk is in [checkpoint-contents.md](checkpoint-contents.md).

## A digest at a position that everyone has passed

A manifest states the digest at position *p*, and readers compare it with their own. But exporting 2M rows takes many
seconds, so by the time that the manifest arrives every reader is far beyond *p*.

| option | why not |
| --- | --- |
| Readers keep a digest for each recent position | A hash and a write for every entry, on every phone; and a liar simply waits until the window has passed. |
| Export from a snapshot at a marker | Needs a second connection, which the browser lacks, and the snapshot has the publisher's undecided writes in it. |
| **Export fuzzily, then pin** | Chosen. Slices are exported while the log goes on. Then a pin is logged, every reader notes one digest, and the publisher adds a small run of what changed meanwhile. |

The loader has to merge runs anyway, for tiers, so the closing run costs no new code. These were weighed on paper.

Pins, manifests and disputes are kinds of *write*. As roster changes they would never be trimmed, and every new device
would verify them all.

## Tiers hold final values

A tier has the final value of each key touched in its stretch, not the steps. So it applies from any position inside
the stretch, and several merge into one pass in key order. That matters more than the download: 288,000 scattered rows
among 2M touch nearly every page, and applying tiers one after another would write those pages once for each.

The price is that the rows in between are in no consistent state, so **a jump is one transaction**: about 10 s for
three days of Larkspur. How the app is kept from waiting for that is in [long-jumps.md](long-jumps.md).

Ready circles are brought along inside that transaction, from writes fetched beforehand. Sending them through
`reloading` would have been simpler, but would hide a nurse's notes just as she opens the app.

## First install was mostly the roster

The first measurement, with 50,000 rows and 3,000 devices, was 7.1 times the plain load. The rows were not the cause.
By reading, a new device verified the whole roster twice, once as its code and once as itself; checked each join's
proof on one core; and wrote a snapshot of the rosters after every page. All three were changed at once, so their shares
are not known. With 2M rows and 30,000 devices it then measured 1.4 to 1.6 times.

## Reopening

It took 414 to 565 ms against a target of 300. A profile at full size, with the machine at a load of 75, gave these shares
of the processor's time. Waiting for the disk came on top.

| | share | what was done |
| --- | --- | --- |
| moving the write-ahead log into the database | 17%, and two syncs | It is now on another thread. |
| importing tiers, folding the tail, committing | 38% | Nothing: this is the work. |
| signatures | 15%, on all cores | Nothing. |
| decoding the roster | 11% | Users and devices are decoded as they are asked for. Only their ids are read at the start. |
| AWS-LC gathering entropy for the first TLS connection | 9% | It starts on another thread, before the roster is read. |

The roster had been the suspect, and was a ninth of it.

The cost was meant to be the same for any size of store, and [is not](../docs/performance.md#catching-up). With 20,000, 200,000
and 2M rows, the same number of missed writes took 200, 310 and 370 ms of the processor, and wrote 8, 43 and 92 MB. This machine
counts no instructions, and processor time moves with its load, so the bytes are the firmer figure. Each tenfold step adds less in
proportion, which a pass over the store would not. The likely cause is that changed rows share pages in a small store, and each has
its own in a large one; the cost would then level off, at a page for each changed row and index entry. No larger store was tried.

On the clustered engine it took 408 ms against 277, with no more of the device's processor. So the rest is waiting, for the relay or
for a core, as the load was 44 against 31. That was not traced.

## Wrong guesses

- **"A position says how far a load has come."** A young circle's writes all lie at the end of the log, so its replay went
  from nothing to 99% in its first page. An offer now says how many bytes are left to replay.
- **"The digest covers everything in a checkpoint."** The chain of writes is sealed beside it. A member could publish
  true rows with a false chain, and every later write then looked like a fork, so the loader stopped for good and
  blamed an honest relay. A review found it. The relay now states the chain's digest in its offer.
- **"A base is due when there have been as many writes as it has rows."** For a store of three rows that is a base after
  nearly every write. The demo's check of the log's end found it.
- **"A jump can end at any moment."** One that ended between a roster change and its block did not purge a circle whose
  removal it had passed, until the next connection. The simulation found it, and many more: see
  [simulation.md](simulation.md).
- **"A slow cadence saves bytes."** It saves wake-ups. A phone still receives every store write, about 140 MB a day
  against 167 MB live. Taking tiers in the background would cut that, and is not built.
