# Where a large load's time goes

## The problem

A first install should take at most 1.15 times its own download, and a join 1.5 times a plain insert. [Tighter checkpoints](tighter-checkpoints.md) halved the download, so the loader is now the limit. **Neither target is met.**

## The profile

One first install of 500,000 of the hard workload's rows, into an encrypted folder. It was a release build without link-time optimisation, on 32 cores at a load of over 70, so only the shares mean anything.
It downloaded 16.7 MB, wrote 278 MB and peaked at 67 MB of memory. 97% of its samples were on one thread.

| | share of that thread |
| --- | --- |
| inserting into the table and its key's index | 19% |
| sorting the other indexes' entries, on disk | 17% |
| inserting those entries | 9% |
| the digest | 9% |
| decoding and merging the runs | 8% |
| merging the page file, after the load | 7% |

No one part is worth more than a fifth. Within the table's inserts, only about 40% was in b-trees. Much of the rest was paid for each statement: opening cursors, and building a temporary table for the `IN` list of a CHECK.
The indexes took the last quarter of the load. They cannot begin before the last chunk has come, so the link is idle meanwhile.

## What was done

Rows of a full checkpoint, and all index entries, are inserted 16 to a statement. The unsorted entries share one buffer, where each had two allocations.

Installs and joins were [timed with all the other changes](figures-after-format-7s-speed-work.md). In a test build on the busy machine, the rows crate alone installed those rows and loaded a night's delta in 9.6 and 8.3 s of processor, against 11.9 and 10.2 s, run alternately.
The faster build also had an unrelated change to encoding, so that overstates the gain.

## What was not

- **Writing b-trees from the leaves up.** A prototype took 2.2 s where the loader took 39. It lacks overflow pages, collations, the map that vacuuming needs, CHECK and UNIQUE, and it sorts in memory.
  The profile is flat, so nothing less will reach the targets.
- **Other threads** for decoding, the digest and sorting could take about a third off the one thread.
- **Filling the indexes while waiting for a chunk** gains nothing until the loader is faster than the link.
