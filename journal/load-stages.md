# A load as stages

**Problem.** An app that was opened after a night, installed, or joined to a large circle took 2.6 to 3.3 times its floor. One thread did all the work, and a page was written up to three times.
Row identity had then made it worse: a first install of 399,000 realistic rows downloaded 20.2 MB, where format 8 took 6.6.

All figures here come from `./run phone` on a machine whose load was 25 to 340, without link-time optimisation. The bytes are exact. Processor times grew by up to half with the load, and no wait is reported.

## The limits

| case | floor | what must fit in it |
| --- | --- | --- |
| first install | 3.5 s of download | 9 µs a row while it lasts. Then 770,000 index entries, which can begin only after the last chunk. |
| a night | 1.1 s of download | A merge needs a chunk of every run before it can begin. |
| joining 200,000 rows | 1.2 s of plain SQLite | SQLite's own inserts are a quarter of that, so all else must leave its thread. |

## What each change gained

| change | measured |
| --- | --- |
| A key's `Born` travels as a column of its row's record, and not as a record that repeats the key. | install 20.2 → 15.2 MB down; night 2.45 → 1.95 MB |
| One record stands for a write's `Reborn` pages. They had also kept its births from travelling with their rows. | install 15.2 → 6.70 MB; night 1.95 → 1.47 MB. The second figure includes the shorter slices below. |
| A large transaction compresses its new pages, so no merge of the page file follows. A sorted run of index edits leaves out each key's shared start. | install 269 → 80 MB written, and 70 with the change above; night 21.1 → 12.2, and 11.5. The two were not measured apart. |
| Other cores decode ahead, hash behind, and sort. | With the first and third changes: the thread that runs SQLite took 24 µs a joined row before, and 16 after. The circles had 40,000 and 200,000 rows. |
| Other cores make a batch of page records while SQLite fills the next. That thread also allocates nothing for a row. | a join's 200,000 rows: 3.16 → 2.17 s of that thread; 10,700 → 2,600 wake-ups |
| A delta checkpoint's first 16 slices have 2,048 records, so that the merge begins early in the download. | Not measured, since it only shortens a wait. |

A stage's result is taken at a fixed point, and its owner does the work itself if no thread has begun it. So the browser and the simulation run the same code, and store the same bytes.

## Wrong guesses

- **That the cost was all in the loader.** The largest was in the checkpoint: 34 of a row's 50 bytes.
- **That `Reborn` pages follow their births.** A first version named the page of births from each, and gained nothing. They come first.
- **That a stage can simply be handed its rows.** The hashing threads freed what SQLite's thread had allocated, and that thread then waited for the allocator's lock. A row now keeps the memory that its decoder gave it.

## Merging b-trees without SQLite

[A prototype](load-stages-merge-trees.patch) merges sorted rows straight into the pages. It was measured against format 8's loader, to which the patch applies: a night took 2.5 s for 2.8, an install 8.1 for 11.5, and a join 2.8 for 3.7.
It needed 165 MB, could not resume after a kill, and skipped CHECK. Much of its gain came from compressing new pages, which SQLite's pages now get too.

It was not run again on top of the stages. In a join, all the statements that it would replace take 0.47 of that thread's 2.17 s. So it could gain 1.28 times at most, even if it took no time, and the bar was 1.3. For an install the same bound is 1.33.

## What is left

- A night is mostly updates, each of which finds its row up to three times. The stages take little from that thread.
- An install's indexes and its reference history are 30% of that thread's time, and all of it comes after the download.
- A row under a key of the app's choice still has its `Born` in a row of its own on the disk. Inserting those takes 6 to 11% of that thread.
