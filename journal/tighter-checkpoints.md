# Tighter checkpoints

## The problem

After 11 hours a phone downloaded 27 MB, and a first install 141 MB. Checkpoints were already stored by column, but a row took 35 to 50 bytes, and each new key came twice: in its row, and in the reference history.

## What each step gained

Bytes a row of the store's checkpoint, reference history included. The store has 500,000 rows, and each delta is one run. The *hard* rows have the lab's random values. The *realistic* ones are made-up weekly schedules.
A throwaway program made both with the rows crate alone, so there is one author and no circle. It loaded the last full checkpoint and the 11 hours, and checked their digests. The steps add up.

| | hard: full, with all births | 11 hours | 12 minutes | realistic: full | 11 hours | 12 minutes |
| --- | --- | --- | --- | --- | --- | --- |
| format 6 | 51.8 | 46.3 | 49.5 | 27.6 | 34.4 | 39.5 |
| streams and dictionaries | 39.9 | 38.8 | 42.7 | 21.8 | 24.0 | 34.0 |
| births in their rows' records | 27.9 | 30.9 | 36.6 | 11.1 | 16.8 | 28.0 |
| changed columns only | 27.9 | 27.5 | 29.3 | 11.1 | 15.2 | 20.8 |
| short keys | **27.9** | **24.1** | **24.5** | **11.1** | **11.8** | **16.7** |

A hard visit has about 27 bytes of entropy. A realistic one's key alone has 62 random bits, which are 7.75 of its 11.1 bytes.

The whole download, in the lab's store of 50,000 rows, also has rosters and circles' writes. These are single runs of `./run phone W --cases hours,install`, beside [the earlier ones](realistic-workloads.md#the-first-figures).
Circles did not yet catch up from deltas. [Later runs](figures-after-format-7s-speed-work.md#every-run) had 399,000 rows. The store of 2 million has not been run.

| MB down | hard, before | after | realistic, before | after |
| --- | --- | --- | --- | --- |
| 11 hours | 0.85 | 0.67 | 0.43 | 0.25 |
| first install | 6.6 | 4.8 | 4.7 | 3.0 |

## Streams and dictionaries

Each kind of byte goes into a stream of its own, with its own zstd frame. A chunk could already be several frames, so that part changed no reader. Each stream is compressed twice, once with only long matches,
since chance matches in random digits cost more than they save. An export takes about twice the processor that it did, in a test build.

A dictionary lasts for its run, since a block of 8,192 visits names few of 60,000 patients twice. An import must still resume in the middle of a run. Decoding the run again from its start would cost seconds at each
visit of an app that is soon killed, so what each chunk has added is stored in the step's transaction.

## Births

The history comes before the rows, and is a hash chain in the order of the log. There were three ways to send a key once.

| option | why not |
| --- | --- |
| A row names a birth of the history. | The loader would hold every birth in memory, sorted by key: 32 MB for 2 million. |
| A birth names a row by a short key. | A later insert can make that key ambiguous. |
| A row carries the position of its birth. | Chosen. The publisher holds 24 bytes a birth, up to 4 million. The loader has an external sort already, for its indexes. |

## Changed columns and short keys

A delta must apply at any position in its range, and is written while the log goes on. So a publisher cannot know that the start of a key stays unique, and a writer could make sure that it does not.
The rule that removes the question: a short key changes *every* row that starts so. A row that it should not have met has been inserted or deleted in the range, and has a whole record that overrides the change.

Changed columns broke an assumption of the loader. It rebuilds a table before it reads any row, and dropped the rows that did not fit, since the checkpoint had them whole. It now keeps them aside, in the order of their keys.

## Not built

The gains are those of a prototype.

- **Short references** would save 1.5 bytes a row after 11 hours, and about 3 after 12 minutes. Nothing overrides a reference that a later insert has made ambiguous.
- **Predicting a value from its row's parent** would save under a byte, and its state cannot be stored by appending.
- **One draw of random bits for all the keys of a write** would take the realistic full checkpoint to 4.4 bytes. One of a write's keys would then give away the others.
