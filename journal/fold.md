# The fold: merge in memory, then write

## The problem

A verdict must be a function of the log and the audience's rows, and of nothing else. SQLite's own enforcement is
not. It checks UNIQUE row by row, so a swap fails or not by the order of rows. Its delete actions fire triggers, and
they run through every circle that the device happens to hold, so one circle could change another's verdict.

## What was chosen

Foreign keys are off. For one audience, the fold lays the part's changes over the stored rows in memory
(`fold/merge.rs`), derives delete actions and checks references there (`fold/references.rs`), and only then writes
the net edits. SQLite is left with CHECK, NOT NULL and UNIQUE, on final rows.

The first plan was to write each change at once and repair afterwards. It was dropped on paper, and never built. A
row that claims a value which the same write's cascade is about to free cannot be in the table, yet must count as a
parent and as a child meanwhile. That needs rows in memory anyway, and then there are two kinds of row. The price of
the merge is one read by key for each insert.

Four smaller decisions follow from it.

- **Stages, not an order.** All cascades run to their end, then survivors are nulled, then the rest may object. Each
  stage yields a set. The design said "in a fixed order"; with one, a child that has both a cascading and a
  restricting path to a deleted row would object or not by the order of declaration.
- **Values die, not rows.** If one write deletes a row and inserts another with the same referenced unique value,
  the children stay, as they do for REPLACE.
- **No savepoint.** Statements already run are taken back in reverse. That passes only through states which SQLite
  has accepted, so it cannot break a constraint. The same list, cut down to the values needed, is a tentative
  write's `Undo`.
- **A value that its column would convert is `Malformed`.** An honest writer reads values back from its tables, so
  never sends one. The fold can then hash a row without reading it back. `-0.0` in a REAL column is such a value.

## Capturing a write

The preupdate hook reports rows of statements that later fail or are rolled back, so it is trusted only for keys.
Those rows are read, the whole capture is rolled back, they are read again, and the difference goes through the fold
like any other write. A local commit therefore writes its rows twice. Keeping the app's rows in place would save
that, and would be a second route to a verdict. It was not built: in a profile of the benchmark below, the app's
statement and the end of the capture together took 11% of all samples, and commits 25%.

## Circles that load late

A late circle asks the ledger for the next birth or death of a store value after the entry's position, and looks in
the store's table if there is none. So tentative writes must be undone while it loads. Answering from the ledger
alone would lift that, but the ledger would then have to hold a birth for every live value, for ever.

## Speed

`cargo run --release -p circlestore-rows --example fold_speed`, at 446cab1: Larkspur's schema, 50,000 one-row writes
a phase, WAL, no fsync at commit. Plain SQLite runs the same statements on the same tables and indexes with its own
foreign keys. The fold and its plain twin commit every 1,000 writes. Microseconds a write, the range of three runs on
a 32-core machine that other builds were loading heavily.

| write | local commit | plain | fold | plain | bytes in the part |
| --- | --- | --- | --- | --- | --- |
| insert a patient | 33–54 | 19–40 | 6.9–7.7 | 1.9–2.5 | 46 |
| insert a visit of a random patient | 71–95 | 49–59 | 20–23 | 13 | 59 |
| update a random visit | 34–42 | 18–26 | 17–22 | 12–14 | 27 |
| insert a 300-byte note | 80–125 | 59–119 | 21–30 | 15–24 | 364 |
| delete a visit, setting its notes aside | 103–204 | 93–270 | 67–96 | 55–69 | 23 |

Within a run, a local commit was at most 1.9 times plain in these three, and 2.03 times (the update) in an earlier
one. That is this layer alone, without the outbox. The profile is flat, and most of it is SQLite writing pages, so
nothing was tuned.

## How it is checked

`tests/fold/histories.rs` folds random parts on an insider, an outsider and a late joiner, with tentative writes put
on and taken off in between, and compares rows and verdicts with a model that only scans lists. 3,000 histories of
400 writes held. Each of these rules was then dropped from the real code, in turn:

| dropped | first failing history | tests that failed |
| --- | --- | --- |
| the orphan rule | 0 | 2 |
| a joiner asks the ledger, not today's store | 0 | 4 |
| a dependency counts only if it lost earlier in the log | 1 | 1 |
| a lost store part is found by position, not by write id alone | 0 | 1 |
| deaths are followed in circles that have no part | 0 | 6 |
| deaths are followed in a circle whose part lost | 1 | 1 |
| an update that meets a taken value is put back last | 20 | 2 |
| keys compare under NOCASE | 0 | 3 |
| conflicts are sorted | none | 2 |

## What went wrong

- The comparison with plain SQLite failed on its first run, and SQLite was the odd one out. With a NOCASE key it
  refuses a row `'B'` that references itself as `'b'`, though it accepts `'b'` from any other row. The fold accepts
  both, and that test keeps self-references to one case.
- A statement given too many parameters ran before it was refused. A test caught it.
- I expected a migration that references an existing unique column to make late readers refuse older updates to it.
  The test that I wrote for it showed that the schema rules already refuse such a migration.
- I took a trigger that never fires to be harmless. SQLite still compiles it, and one that did not compile on one
  device gave `CheckFailed` there alone (fixed in a91d7de).
- A delete from a table that nothing references was sent without a guard. A migration and a child row can reach the
  log first, so every delete is now guarded (f0e7b5d).
