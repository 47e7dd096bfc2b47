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

It has [a page of its own](reopening.md).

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
