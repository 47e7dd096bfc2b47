# One way to load

## The problem

A load had eight routes. The store moved in one transaction, on a second connection that rolled back for any writer, or in many
small loads if the app kept writing. A circle was built in hidden copies of the app's tables, and came into view by one of four
methods, two of which rewrote root pages in `sqlite_schema`. [long-jumps](long-jumps.md) and [showing-a-circle](showing-a-circle.md) tell how each came to be.

Earlier experiments over real TCP, with 2 million rows, showed what that cost. An app that was killed every 20 s never became current
after 70 hours away. One that wrote every 5 s took 73 s and 51 MB to catch up on 11 hours, where an idle one took 17 s and 17 MB. Leaving a large circle held
up a commit for 1.4 s. And the simulation, which has one connection, reached none of the large routes.

## The design

A small load is one transaction. A large one runs in a copy of the database file, which is then switched in.
[The steps](#the-steps-of-a-staging-copy) are below. Only the chosen options below were built. The others were weighed on paper.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| What does the copy hold? | The whole file. | Only the synced rows, with the outbox, keys and local tables in a small file of their own. SQLite commits two WAL files one after the other, so each local write would need two syncs and a recovery rule. The rows are nearly all of the file, so the copy would be no smaller. |
| How do the app's writes reach the copy? | Each commit notes the keys that it changed in the other tables, by the hook that search indexes use. The switch copies those rows. | Copying those tables whole, which holds the write lock for as long as they are large. Triggers, which the app's sandbox and scrubbing would each have to know about. |
| How is the file copied? | As bytes, while a reader keeps the log from being moved into it. | SQLite's backup, which decrypts and encrypts each page. The browser uses it even so, since its pool of files lends no open file. |
| How is it switched in? | By a mark, committed in the old file. The new one has the next number. | A rename, which other processes cannot follow, and which would pair one file with the other's log. |
| Where are the downloads? | In the database in use. | In the copy, where they would go with it when it is damaged or given up. |
| Where does a joined circle wait? | As sealed pages, until its download is level. It is then one load. | In hidden tables, which is what needed all the ways of showing it. |

## Where the threshold lies

A fixed threshold of a few thousand rows would copy 620 MB for each sync after a quarter of an hour away. A row that changes in place writes about six pages, so
the threshold grows with the file: one row for every ten pages, and off screen one for every two. The price is that a load just under it holds up the app
for longer in a larger database. The old small loads in a row had no such gap. It closes where a copy is free, which `DatabaseFiles::is_copy_free` says. Elsewhere such a load is now rolled back, and
staged after all, if a commit of its own process is waiting for it. The simulation does not reach that, since its copies are free and it has one thread.

## Measured

`./run phone --set data.tables.visit.rows=400000`, which is about a fifth of the full size: an encrypted folder of 130 to 250 MB, one run each. The machine's 32 cores had a
load of 60 to 120 and its disk was shared, so the same case took 45 s and 66 s. Processor time and bytes are the steadier figures. This was the first version, which copied
on the syncing thread, waited for the circles' tails, and committed every 2 s. [The full-size run](earlier-measurements.md#a-phone-at-full-size) has the full size.

| case | seconds | floor | processor | downloaded | written | longest commit | peak memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12 minutes, in place | 1.1 | 0.5 | 0.3 s | 0.2 MB | 18 MB | | 36 MB |
| 11 hours | 7.9 | 2.7 | 4.3 s | 5.1 MB | 631 MB | | 98 MB |
| the same, with a write every 5 s | 8.5 | 2.7 | 3.5 s | 5.1 MB | 638 MB | 9 ms | 100 MB |
| the same, with five writes a second | 14.2 | 2.7 | 4.6 s | 5.2 MB | 637 MB | 67 ms | 105 MB |
| 70 hours | 66 | 14.4 | 19.6 s | 29.7 MB | 1,772 MB | | 106 MB |
| the same, killed every 20 s | 45 | 14.4 | 19.9 s | 29.7 MB | 1,807 MB | | 106 MB |
| joining a circle of about 40,000 rows | 3.6 | 1.2 | 2.0 s | 6.6 MB | 388 MB | 75 ms | 64 MB |

Kills and the app's writes now cost no bytes and little work. The time is well above the floor, which is unencrypted and writes each page once. In the copy, SQLCipher
encrypts an index page again each time that it leaves the cache, and each commit writes its pages twice.

Leaving that circle held up a commit for 319 to 409 ms, and a first install took 171 MB. The free pages were being zeroed a second time after the switch, and the
large page cache was held while indexes were sorted. With both changed, and at 155,000 rows and a load of 78, a leave's longest commit was 20 ms and an install
took 95 MB. Eleven hours took 2.1 times the floor there, and a join 6.7 times plain SQLite. The sizes differ, so these do not show how much each change gave.

## What it costs

- Other devices' writes do not appear while a staging copy exists. Before, they did during a join. Following them would mean folding each twice.
- A large join or purge writes the whole database once more, however small the circle is beside it.

## Wrong guesses

- **That a left circle could stay in view until the switch, with the cursor past the removal.** The simulation's rule is that no device shows a circle
  after its removal. So the block is held back, and the circle goes first.
- **That every use of the database begins a transaction.** A plain query did not, so another process went on reading the replaced file. A test with two handles found that.
- **That a damaged page is reported as damage.** SQLCipher reported one as a lack of memory, in one seed of the simulation.
- **That a count of failed copies could live in memory.** An app that syncs once and exits would never have got as far as loading in place.
- **That the copy should wait for the circles' tails.** They come a page at a time, beside the chunks, so the download was nearly over before the load began.

## How a load works

1. The relay offers a **load plan**: the cheapest list of checkpoints that closes the device's gap. The device checks their signatures, and that a second user has [vouched](../docs/guide/catching-up.md#vouches) for the last.
2. The device downloads their **chunks**, the encrypted pieces that hold the rows. A circle in view that has had many writes gets checkpoints of its own, a **shortcut**. For each circle concerned it also downloads the **tail**: the writes that no checkpoint covers. It keeps each piece on disk as it arrives.
3. It merges the checkpoints in the order of their keys, so that each row is written once. If a table has many, the edits of its indexes are
   sorted too, and made afterwards. Then it folds the circles' writes.
4. It checks the result against the digest (a hash of all the rows) that the last checkpoint states, and shows it in one commit.

The device then replays the store's writes since that checkpoint, and is current.

A circle takes no shortcut across a migration, while the outbox has a write to it, or on a device whose change feed has a consumer. It is then replayed, as it is if its shortcut fails.

Half way through step 3 the rows are in no consistent state, and the app must not see them. One rule decides how that is arranged:

- **A small load runs in place.** It is one transaction, and the app waits for it.
- **A large load runs in a staging copy** of the database, and the app does not wait.

A load is large if it changes more than 1,000 rows (`CheckpointRules::in_place_rows`), and also more than one row for every ten pages of the
database. The second condition protects the flash: a copy writes the whole file, which is worth it only when the load would write
about as much anyway. In a database of 620 MB, a load is large from about 15,000 rows. Rows that arrive in the order of their keys,
as in a join, count for a third each. While the app is off screen nobody is waiting, and the second condition is one row for every two pages.

A load that stays in place only because of the second condition is too long for a commit to wait for. If the app wants to commit meanwhile, the load is
rolled back and runs in a staging copy. Queries do wait for it, and so do the commits of other processes.

## The steps of a staging copy

The staging copy is the next numbered file in the device's folder: `circlestore.db.1` beside `circlestore.db`, and so on. In
an [encrypted folder](../docs/guide/encryption.md) it is a second database in the same file, which shares the first one's pages. It costs nothing to make, so there
only the first condition above applies. Without a key, an empty file such as `circlestore.db.1-used` says that a copy has been switched in.

1. **Copy.** The device copies the database. Commits go on meanwhile, and from now on each one notes which rows it changes in the outbox, the keys and the local tables.
2. **Load.** The load runs in the copy in short steps, while the download goes on. It commits at least every four seconds.
   A load of up to about 16,000 rows runs to its end once it is downloaded, while the rest of the log travels. The app can commit meanwhile.
3. **Switch.** The device takes the write lock, copies the noted rows over, and puts the app's undecided writes back on top. Then it
   marks the old file as replaced, and deletes it. Other processes that have the folder open find the mark at their next use, and go on in the new file.

Until the mark is committed, the old file is whole and in use. So nothing that only this device has ever depends on the copy.
While a circle is joined, other devices' writes go on appearing, and the copy applies them again before the switch. A migration, or the user's removal from
another circle, waits for that switch, with the writes after it. During a load of the store, other devices' writes appear only after the switch.

| if meanwhile | then |
| --- | --- |
| the app writes, from any process | The write commits and is sent. The load goes on. |
| the app is killed, or the power fails | The next sync goes on from the copy's last commit, and downloads nothing twice. It checks the copy before the switch. |
| the disk fills | The sync fails with `DiskFull`. The copy is deleted to make room. The rows in view and the downloads stay. |
| the copy is damaged | `Event::Trouble` carries `StagingCopyDamaged`, and the load starts again in a new copy, with its downloads. |
| either of those happens twice | The load runs in place, which needs less room. The app waits for it. |
| the device is revoked, or a reset changes its rows | The copy is deleted, along with what it held. |

A large load needs free space for a second copy of the database. In an encrypted folder it leaves that room for a merge, which alone can delete a copy. Back up or move the whole folder, and never one file of it.
Restore it into an empty folder: one that holds two devices' databases is refused as `DatabaseDamaged`, until you move one away.

**Leaving a circle** deletes its rows before the device reads past its removal. Over 3,000 rows (up to 48,000 in a large folder with no key) are deleted in a staging copy, and other devices' writes
wait for that. They are deleted in place if one of the device's own writes to that circle is still waiting for its verdict.
The tables that held them are then written again, so that [no trace](../docs/guide/encryption.md) stays in the file. Large tables are written in a staging copy,
while writes go on appearing. If the device loses its connection or is restarted meanwhile, it writes them in place, and the app waits.
