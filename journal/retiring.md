# Retiring old rows

An agency adds 50,000 shift rows a night, and every phone holds every row that it may read. Deleting old ones loses the records that the law requires.
[The guide](../docs/guide/retiring.md) says what was built. This page says why.

## Choices

**It is a delete.** A retiring is merged by the fold like any other write, so constraints, cascades, late writes, identities and checkpoints needed no second route.
It differs in what replaces the write rules, and in filing no records for an undo.

**Two writes, an offer and a retiring.** The offer names the file and a hash of its rows. The retiring loses unless what it removes has that hash.
So no verdict needs a clock or the file, a row that is edited in between stays, and a device that is killed has nothing to remember: any later round, on any device, finds the offer in the log.

**It names keys, and no range of times.** With a range, each reader would have to scan the table, and a late row inside it would make the write lose every time. Keys cost a few bytes a row, once.

**Another user reads the file back, wherever there is one.** At first that followed the rule for loading a checkpoint, by which one admin's word is enough. Then a keeper on the relay's machine had the only other copy,
and the loss of that disk took rows that a backup and every phone had had. It now follows the rule for trimming, which also destroys.

**A circle's rows that go with a store's row become records, and no conflicts.** The store's keeper cannot read them. They wait in `circlestore_deletions`, past the retention, until a manager's device puts them in an archive.
A conflict could have been dismissed.

**Archives are read under today's schema.** They are converted as the records of an undo are, so a dropped column is not shown and a backfilled one is not given its default. The first version showed each under the schema of its day.

## What the simulation found

Two rounds on one device could each drop the file's copy in order to read it back. The first then retired the rows while the device lacked the file's index, and could not give the file to a relay that was restored from a backup.
A retiring is now queued only in a transaction that finds the whole file.

## Figures

Sixteen nights of 50,000 shifts, each with a UUID, two times, a reference and an index, and with a circle's table that may reference them. About 121,000 stayed live, and 679,000 were retired to 352 archives.
It ran on the release build of the command line, with a retention of 3 s, on a machine that was overloaded. So the times are CPU times. A migration shortened `keep` by a day each night.

| figure | measured |
| --- | --- |
| a phone reads a night's retiring | 0.9 to 2.2 s, against 1.3 to 2.1 s for that night's inserts; about equal in sum |
| the device that retires | 5 to 8 s a night |
| peak memory | phone 58 MB, retiring 75 MB, keeper 95 MB |
| a phone's folder | 31 to 47 MB. It grows by 52 bytes for each retired row, and falls back at each full checkpoint, which came every seventh night |
| a first install | 28 to 39 MB, and 1.5 to 2.5 s |
| the same with one abandoned circle | it never falls back: 69 MB and 3 s after the last night |
| a query of one retired day | 0.4 s with its download of 7.6 MB, and 0.2 s after it |
| the relay's folder | grows by 11 MB a night, most of it archives, which are not compressed |

## Not done

- A circle that nobody opens holds the store's reference history back, on every phone, for retired rows as for deleted ones.
- A closed circle makes no archives, so its rows stay.
- If a relay is restored from a backup that is older than an archive, and the devices that made and checked it are both gone, its rows are lost although that backup had them.
- A restore is one write, so an archive of over 2 MiB can be queried and not restored.
