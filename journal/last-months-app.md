# Last month's app

**Problem.** The schema comes from the log, and apps are updated when their users get round to it. In a simulated year, an app from before a migration failed 14 clock-outs.
After a change from miles to metres it stored its 7 as 7 metres, which is a wrong answer that nobody is told of.

An app now names the schema that it was written for. A migration that does more than add must then leave it a database in that schema, while its writes still reach the log.

## Which database is the device

A [staged migration](migrations-in-a-copy.md) has two databases for a moment. Holding that moment open for a month raises the question of which one syncs. Only the last option was built.

| option | why not |
| --- | --- |
| Stop before the migration | A relay takes no write from a device that has not read it, and the device would hear of no removal. |
| Views under the old names, with triggers that convert | A migration has no inverse. A dropped column cannot be shown, nor metres as miles. |
| The old database stays the device, and the staging copy follows the log | Sending, guards, checkpoints, loads and recovery all read rows and the outbox in one transaction. Each would need a second form that reads two databases. A later load would need a third file. |
| **The switch happens as usual, and the replaced file is kept for the app's SQL** | Chosen. Syncing does not know of it, so every verdict is reached as on any device. |

The kept file is the **old copy**. A write there has its draft, and the rows that it was shown on. That is all that a write has which was made offline before the migration, so it enters the outbox as one of those.

## Two commits

SQLite cannot commit two WAL files at once. With the outbox first, a crash would leave a write that is sent and that the app never sees. So the old copy commits first, under the other's write lock, and the next use of the device forwards what is left.
That comes before any other item gets an id. At first a later item could overtake it, and the write was then rejected while its local half stayed.
An old app's commit therefore syncs the disk twice. Local tables are forwarded too, so the old copy can be deleted at any time, as at a revocation or a change of key.

In a page file, databases share two write locks by the parity of their numbers. After one more load the old copy would have had the lock of the database in use, so it has its own.

## What the old copy follows

The outcomes of its writes, the directory, and purges. Each is a comparison with the database in use, which needs no queue and can be repeated after a crash. A query that reads only the outbox, the conflicts or the like runs in the database in use.

## Decisions

- **A handle that names no schema gets the newest, and leaves the old copy alone** until it writes. Otherwise a scheduled `sync`, or an operator's `status`, would strand the app.
- **A migration that does more than add always raises a store's number,** by one if it states none. The author's device appends the pragma, so earlier histories keep their meaning.
  The first design refused such a migration. That stopped an ORM's, which state no number and had worked in format 8. A forgotten line now makes apps `UpdateNeeded` until their next release, while their writes are still saved.
  The second design also replaced a stated number that was too low. An independent attack ran one file twice, and converted miles twice, so such a migration is refused.
- **The feed, queries of archives and exports fail as `UpdateNeeded`** for an old app. They read the newest schema, and at first gave it metres for miles.
  Conflicts and deletions still do. Failing there would hide the app's failed work, and a NULL `content` breaks the SDKs' types.
- **Drops and deletes do not reach the old copy.** The app still reads the dropped column, so erasing it gives a wrong NULL or stops the app. Giving the copy up after the retention would stop it too.
  Deletes could be followed from their records, by table and key, where no migration has changed those. That has not been built.
- **An app that is newer than the store is not refused.** An admin waits for updated apps before she migrates, so that is an ordinary state.
- **With no old copy, an old app's SQL fails** as `UpdateNeeded`. That is so after a new install from a checkpoint, since no relay keeps the earlier rows.
- **A purge runs in place in the old copy,** so a large one holds up an old app.

## Which apps are still old

Before she migrates, an admin asks with `devices --all`. Devices could have said so in the log, but a daily write from each of 30,000 is traffic for all the others. So relays remember each device's last session, as a **sighting**.
Nothing is decided by one, so it is saved late, unsynced and apart from the log. Its position is how far the device was sent the log, since devices acknowledge bytes and not positions.
A cluster's relay renews its open sessions' sightings every ten minutes, so another relay's answer can be that old. A relay that stops loses its last two seconds, and what its open sessions have read since their renewal.
The command has not been timed with 30,000 devices.

## What went wrong

When a write had applied, its dependents were taken off, as they are for one that has lost. Those that had applied too were then recorded as staying in rows that they had left. The directed tests decided one write at a time. The simulation found it in four of eight histories.
