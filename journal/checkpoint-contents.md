# What a checkpoint holds, and how it is loaded

## The problem

A device should catch up at the cost of the rows that changed. The publisher is an ordinary device with one
connection, which may not keep its app waiting, and the loader must take nothing on trust.

Figures are from `cargo run --release -p circlestore-rows --example checkpoint_speed` at commit 9cfb9eb: three runs on
an otherwise idle virtual machine, with a 16 MB cache and SQLite's default of a WAL checkpoint every 1,000 pages. They
leave out the network and decryption. Each floor is plain SQLite in the same run.

| | time | floor | ratio | target | peak memory | chunks |
| --- | --- | --- | --- | --- | --- | --- |
| install 2M rows | 20.8–26.2 s | 12.5–19.7 s | 1.3–1.7 | 2.5 | 41 MB | 98 MB, with a ledger of 2M births |
| jump over 1M writes to 283,000 rows | 6.6–7.8 s | 4.2–6.8 s | 1.1–1.9 | 4 | 26 MB | 10.5 MB |
| level 2,000 circles after 30,000 deletes | 0.9–1.5 s | | | | | |

Exporting the base took 3.4 s in slices of at most 16 ms. The tier took 1.5 s, and its longest slice 54 ms. Joining a
circle has [its own page](showing-a-circle.md).

## Exports are fuzzy

A snapshot would need a second connection, which the browser does not have, and would show the device's undecided
writes. So a run is read in slices while the log goes on, and a patch closes it with every key touched meanwhile. As
records are final values, the same rule gives a tier that applies anywhere in its stretch, and lets a migration land in
mid-export: an older record is just shorter.

Changed keys are appended in one batch a transaction and sorted by the exporter, in memory. A table with a row for each
key would have cost every write a second random insert. That was reasoned, not measured. The price is that a tier
which touches millions of rows takes memory in proportion on its publisher.

## Indexes last, UNIQUE too

The first loader dropped and rebuilt only the indexes that SQLite lets one drop. `UNIQUE (carer, starts_at)` is not one
of them, and filling it at random in short transactions writes about a page a row. That install (843599f) had written
164 MB of 632 after about three minutes, on a busy machine, and was stopped. UNIQUE constraints are now installed as
separate indexes, and the same install took 17 to 22 s on the same machine.

The sort needs `temp_store = FILE`. With `MEMORY` the peak was 231 MB, against 40 MB.

Hashing was expected to need threads. It did not: one thread meets the targets, so the browser runs the same code.

## The ledger

It was a table with a row for each birth and death, by key. That cannot be pruned or sent by position, and a first install
would have had to fill it. It is now a hash chain of pages in log order, whose head is in the store's digest. A
base carries one link and the pages after it. The link's position is hashed too, so a publisher cannot claim that a
ledger reaches further back than it does.

A replay needs it by key. An index in SQLite would have to be built under the write lock, so the index is in memory, for
the stretch being replayed: 0.21–0.24 s and 16 MB for two million births, under a read transaction if the caller wishes.

Trying each of 30,000 deaths in each of 2,000 circles would be 60 million lookups. A circle with fewer references than
there are deaths looks its own up in that index instead.

## What is not checked

A loader checks shapes, positions, every CHECK, NOT NULL and UNIQUE, and the digest. It does not look up each
reference: that is a random read in the store for each row, and a dangling one stops nothing. It takes a publisher that
states a false digest, and so is disputed like any other lie.

## Mistakes

- A step's budget counted the records that it skipped to find its place after a restart. A chunk held more than a step's
  worth, so an import that was restored for each step never moved. A test that does just that hung.
- Slices of one record repeated a base's first record for ever. I blamed SQLite's comparison of row values and rewrote the
  scan before finding it. The rewrite stayed: where a key names its own collation, that comparison seeks by the first
  column only.
