# The change feed

## The problem

A trial tried to feed billing from `log`. Its copy kept rows that a cascade had deleted, got sums as increments, needed a call for each circle
(83 s for 500), and skipped writes, because `log` with `after` gave the *latest* entries. The log holds what authors asked for. Only the fold knows what happened.

## One rule

Each change to confirmed rows is recorded, or makes its audience stale. A consumer's next read replaces a stale audience's rows, or says that it is hidden.
A new consumer, a join, a load, a reset, a recovery, a purge and an overflow are all that one case, so the feed has no code for any of them.

The hook is where the digest follows the fold's edits. An edit that passed it by would already be a divergence, which the simulation finds.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How does a device know that it has no consumer? | Adding or dropping one moves SQLite's schema counter, which every transaction reads anyway. | A lookup in each transaction would cost every phone a statement. |
| When are an audience's rows copied? | At the consumer's next read, into its record, in one transaction. | At the load: an idle consumer would cost a copy each time. In slices between writes: it would hold the lock for less time, but a write would then be partly in the feed. |
| One record, or one for each consumer? | One each. | A shared one needs staleness for each reader anyway, and consumers are few. |
| What if a consumer is created during a staged load? | The staging copy lists the audiences that it changes, whoever asks. The switch applies the list. | Recording in the copy: acknowledgements go on in the original. |
| What if a power cut undoes a fold that a consumer has seen? | A read that gives new batches commits durably first. | Syncing every fold would slow catching up. |
| What if the folder is restored from a backup? | A cursor has a hash of what led to it, so an unknown one is refused. | A plain number would be used again, and would acknowledge other changes. |

None of these alternatives was built, so they have no numbers.

## PostgreSQL

- **The primary key is a hash.** A row's own key can be too long for a b-tree there, hold U+0000, or differ from another only in type. Any member could stop the copy with one such row.
  The hash starts with the audience's, so replacing a circle is a range delete. The cost is that users must add an index on their own key.
- **A value that does not fit widens its column.** Storing NULL, with the value in a side column, would keep types stable, but `sum` would then be wrong without a word.
- **A page's net changes go in two statements for each table,** as arrays. `COPY` was not needed: the device's own sync is the slower half.
- Generated columns are left out. The fold never has their values, and cannot read them for a row that is gone.

## Wrong guesses

- With a consumer on every device, a third of 90 seeds failed at first. Nearly all were the checker's fault: a cloned folder brings its consumer along, already acknowledged.
  `feed --postgres` meets the same case, and drops the consumer whenever PostgreSQL has no cursor that it knows. The real fault was that a drop failed on records which a purge had blanked.
  After that, 239 of 240 seeds held, and the other showed an older fault of recovery.
- A replacement was thought to be right at any position. When a paper key's hold ended, the device replayed the store in view, so a consumer got an early state and then writes that it had already had.
  The simulation's checker forgot an audience's position at each replacement, and no longer does. Now no audience is replaced until the rows are back where they were.
  The first fix made queries and writes wait too. That failed 14 of 114 seeds, because the simulation reads a device during such a replay. The second gave feeds a mark of their own, and left queries going back.
  Both missed that a reset already reads the store again behind the rows in view. The end of a hold now does the same, so nothing waits, and the mark is gone. Circles are `reloading` meanwhile.
  Where the rows cannot stay, as on a device that is revoked meanwhile, the app gets `StoreReloading`. The checker had excused a device that went back after a hold, which is why no seed showed the bug.
- The feed's cost was expected to be what grew with the circles. The syncer's did: a device took 31 s to join 1,500, and looked at each of them after every roster change. With scoped reviews, 8,000 take 12 s.
  `drop_unused_keys` and `drop_those_cut_short` still visit every circle after a block with a roster change. Blocks of writes do not.

## Timing

`circlestore-lab feed --postgres URL --rows 64000 --changes 50000 --seconds 5 --circles N`. Writes have ten changes each, and the lag is at 400 writes a second.
Every run compares all rows.

These are single runs on 32 cores at a load of about 100, with all files in memory. They show only the order of size. [Three later runs](figures-after-format-7s-speed-work.md#every-run) had a quieter machine. It has not been timed through the SDKs.

| a second | 10 circles | 8,000 circles |
| --- | --- | --- |
| rows of the first copy into PostgreSQL | 84,000 | 50,000 |
| changes synced, with no consumer | 49,000 | 33,000 |
| the same with one | 45,000 | 27,000 |
| changes read in Rust | 558,000 | 365,000 |
| changes printed as JSON | 247,000 | 175,000 |
| changes synced and then copied into PostgreSQL, by one new process | 27,000 | 19,800 |
| from a commit to PostgreSQL, p50 and p99 | 14 and 57 ms | 18 and 59 ms |

A later run with 8,000 circles, beside more builds, synced and copied 12,900 changes a second, with a lag of 31 and 321 ms.
With the files on that machine's busy disk, an earlier run's lag was 2.4 s at the median. The lag counts from when a write was due, and the one writer must sync its disk 400 times a second. Whether it or the feed fell behind was not traced.
