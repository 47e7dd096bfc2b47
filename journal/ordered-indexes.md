# Editing indexes in their own order

## The problem

The first measurement at 2 million rows put 11 hours of catching up at 48 s, against a floor of 12.9 s. A profile and a timeline of the messages showed two causes.

- **Most of the processor's time went into reading and writing pages.** A load writes rows in the order of their keys, but each row has entries
  somewhere in two indexes of 200 MB each. No cache of a phone's holds those, so nearly every entry cost a page read and a page written.
- **The store's rows began to load only after 9 s.** Half of the download is the circles' tails, and the relay sent those first, although they are folded last.

## The options

Each figure is one run of `./run phone --size full --cases hours`, on a page file, on 32 cores at a load of 55 to 70. The first two started from indexes whose pages
were full, which makes every insert split one. That overstates the first.

| | seconds | processor | written | peak memory |
| --- | --- | --- | --- | --- |
| row by row, as it was | 48 | 35 s | 271 MB | 152 MB |
| drop the indexes, and create them again | 39 | 31 s | 1,592 MB | 387 MB |
| **write the table alone, sort the edits of its indexes, and fetch the tails last** | 23 | 16 s | 170 MB | 148 MB |

Creating an index of 3 million rows took over 9 s, in one step that an app which is soon killed might never finish. It also wrote its sorted runs to the flash, and left no room in any page.

SQL cannot change a table without its indexes. SQLite's own extension for bulk updates does that with *imposter tables*, which are second declarations of a b-tree
that exist only in one connection's memory. The load now does the same (`rows/src/checkpoint/indexes.rs`). A first install takes this route too, so the edits of
`sqlite_schema` by which it used to fill indexes are gone. Where a table has a rowid beside its key, the imposter keeps that key's index up too. A table with a partial index or an index on an expression is not written alone.
A delta checkpoint changes it row by row, and an install drops its indexes and creates them again.

## What it risks

Imposters are documented, but are switched on through SQLite's interface for testing, which may change. Every build bundles its SQLite, and the load refuses
to go on if declaring one makes a real table. A mistake here would damage an index silently, so the tests run SQLite's own `integrity_check` after such loads.

**That check found a mistake at once.** An `UPDATE` through an imposter left the old row beside the new one. SQLite does not know that an imposter's key
holds no NULL, and so compares whole rows to find the place. An update is now a delete and an insert.

**A review found two more.** A staging copy commits while a table's indexes are out of date, and each commit queries the tables that have a search index.
SQLite answered from a stale index, so the search missed the loaded rows for good. Such a table is no longer written alone. And a false checkpoint could
insert the row `1` and delete it as `'1'`, which was reported as damage to the device. It is now the checkpoint's fault.

## Two changes that followed

- A circle with too long a tail used to be purged at once, which gave the staging copy up. With the tails last, that would have thrown the whole load away. The
  copy now purges it. Its first 5,000 writes also tell whether there will be far too many, so the rest are not downloaded in vain.
- A tail is folded while it arrives. The copy's progress in it is therefore a position, and no longer a page's rowid: a power cut can take back pages that the copy has folded.

## Wrong guesses

- **That rebuilding would win for large loads.** On paper it took 3.5 s an index. It took over 9.
- **That the load was bound by digests.** They were under 2% of it.
