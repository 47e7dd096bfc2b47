# A mirror, so that a lost disk loses nothing

## The problem

Nearly half of the known issues came after a restore from an old backup. No procedure for recovering can be as safe as not losing the end of the log.
The targets for a second copy were: no false receipt, never two relays serving, a bounded size, at most one put's time more at the median, 2,000 writes a second,
and Larkspur served from an empty disk within 60 s. **All but the median were met.** [The manual](../docs/operating/mirror.md) has the commands.

## What was measured

Three runs on 32 idle AMD EPYC cores, with a folder whose requests were delayed. No real S3 over a network was timed. Milliseconds until saved, p50, for each run:

| mirror | mean put | 400 writes a second | 2,000 | more than none at 2,000, in puts |
| --- | --- | --- | --- | --- |
| none | | 1.9, 1.9, 2.2 | 1.8, 2.2, 2.2 | |
| waits | 6.1 | 9.7, 9.8, 9.7 | 9.9, 10.5, 10.5 | 1.36 |
| waits | 31.2 | 37.2, 37.7, 38.1 | 38.2, 38.6, 38.3 | 1.16 |
| waits | 101.2 | 112.2, 112.7, 112.4 | 113.3, 113.5, 113.3 | 1.10 |
| lags 1 s | all three | 2.1 to 2.4 | 1.8 to 2.4 | 0 |

Every write was saved. A write waits for its batch to close, which is a sixteenth of a put on average, and for two timers that each round up to a millisecond.
Exactly one put would need a put for every write, or the folder's commit to overlap the put. The second makes the folder run ahead of the mirror, which is what makes lagging intricate.

Healing a store of 12,000 devices, with 7.0 million entries and 600 MB of chunks in a copy of 3.3 GB and 1.4 million entries in batches, took 42.9, 38.1 and 39.0 s.
That includes the lease's 2 s, and 11 s in which the relay replays the log since its snapshot. The files were in the page cache. Making the copy took 33 s.

## Decisions

The alternatives below were rejected by reasoning, unless a figure is given.

**Puts overlap.** The first plan stored one batch at a time. A write would then wait half a put for its turn, so 1.5 puts in all. With overlap a stalled relay can land batches beyond its successor's claim,
so names carry the tenure. A sequencer's limit of four appends under way would have brought the wait back, so the engine now sets that limit. The price is up to eight times the requests.

**A full copy is the SQLite files.** Copying records would have reused `transfer`, but inserting them is slow: the 1.4 million in batches above are a sixth of the store, and filling the
folder with 7 million took 200 s. `VACUUM INTO` leaves out freed pages, so trimmed data leaves the mirror. Each copy's hashes are checked before it replaces the last, or one bad sector would spoil both.

**Packs.** A day of Larkspur is most of a million batches. Making a full copy every few thousand batches would send over a hundred gigabytes a day. So a relay joins each 1,024 of its batches into one object, from memory.

**Two fences.** Keeping every claim stops a relay that was replaced. It does not stop a machine that is rolled back with its memory, whose next name it used and deleted itself. So a `floor` is read beside each put.
So are the headers of the last stored batches, which a mirror that was rolled back lacks. The times above were measured before those reads were added.
Looking for only the latest batch would miss a gap under a put that landed just after the rollback. With one try for each read, storage that failed a fifth of its calls passed hardly any put.

**A folder has an identity.** After an unmount `object_store` would make the directories again and report success. A file of random bytes shows that. A device and inode would too, but can change at a remount.

**A lease for readers.** The conditional put alone would let a replaced relay go on telling devices an old end of the log. So it answers only for 2 s after it last saw the mirror to be its own.
The price is that a mirror's outage stops reads too. A machine whose clock stands still while it is suspended can answer readers for 2 s after waking. With no lag it still gives no receipt.

**A lagging relay keeps its unsent appends in the folder,** in the append's transaction. Otherwise each crash would need a full copy. Stores are stopped only if the folder shows that it is not the last relay's own.
An old folder that happens to have every write in the mirror cannot show that. Devices' stamps then stop the store.

**An empty place is refused for a folder that has had a mirror.** An old disk with a mistyped place would otherwise serve its old log. Leaving takes the mirror's id, so that a flag left in a service file does no harm.

**`restore` refuses a mirrored folder.** Restoring through the mirror would let a slip destroy the better copy.

**No `reqwest`.** It is `object_store`'s own client, but its TLS depends on a list of roots whose licence we do not allow. The `hyper` client that devices use took 60 lines, and has no proxy support.

## What failed

- A starting relay could not take the mirror from a busy one, which took each name first. It now stores a claim further ahead. The first version measured from the last name in the listing,
  which was its own earlier claim, and ran 590,000 batches ahead. The second never got that far on a loaded machine, because it fetched one new copy after another. The race test found both.
- A name could be taken and then deleted before its loser read it, which was reported as an outage.
- Trimming fell behind on MinIO: 460 of 1,100 entries after a minute. Each step of 128 KiB waited for two puts of 55 ms. Steps through a mirror are now 1 MiB.

## What is left

- A chunk of 4 MiB is in a batch, so the writes behind it wait for its upload. Separate objects would avoid that. It has not been measured.
- Each start leaves a claim of under 80 bytes for good. A kill during a put to a folder can leave a staging file that nothing deletes.
- The mirror is not in the simulation, since it uses Tokio's timers and real files.
