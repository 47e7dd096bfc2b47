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

## An archive is as durable as a saved write

**Problem.** A relay with no mirror goes back to a backup. A saved write then survives on any reader's device, but an archive survived only on the two devices that had made and checked it.
The store resumed from a device that had read the retiring, and the rows were gone although the backup and every phone had had them (known-47). The designs were weighed by reasoning, and only the last was built.

| design | why not, or why |
| --- | --- |
| Retire only with a mirror or a cluster. | It refuses ordinary work on an embedded relay, and a device has only the relay's word for it. |
| Retire an archive only once it is older than the retention. | `retire` would do nothing for a week, and one edit or migration would put 2,000 rows off for another. |
| Every reader downloads each new archive, and pins it for the retention. | A phone can have read the retiring and not yet the file. It would then be a source that lacks the rows. |
| Every reader keeps the rows that it removes. | That costs no download, but a device that loads a checkpoint removes no rows. Nor could it make the same file again, so the offer's reference would have to change. |
| At a restart, take the rows from the backup. | It is a new mechanism in resuming, and misses rows that were written after the backup. |
| **The file goes into the log too, and stays in the audience's state for the retention.** | No device can have the retiring without the file, whether from the log or from a checkpoint. It uses the records that deletes leave for an undo, and is forgotten as they are. |

The device that has checked an archive logs each sealed chunk, and the retiring loses unless all are there. A device that hears of a restore turns its copies into files, and so does one that gets them with a source's rows.
What a device does for any file then takes over: it asks the relay, and uploads what that lacks. A query of a recent archive uses the copy, and needs no network.

Every reader now receives and keeps those bytes, so the file is compressed with Zstandard. It is the same with a mirror, which a restore can be behind too.

**What no design avoids.** After the retention an archive is only on the relay, in its mirror and in its backups. Phones must stay level while rows keep coming, so at some age their bytes are on no phone.
If the one disk is then lost, and no backup is as new as that, no survivor has the rows that came after the backup. A design can only choose the age, and the retention is the one at which devices drop their copies of their own writes and files.
Having phones keep copies until a backup is taken would let them grow for ever under a relay that is never backed up. An independent check accepted this argument.

## What the simulation found

Two rounds on one device could each drop the file's copy in order to read it back. The first then retired the rows while the device lacked the file's index, and could not give the file to a relay that was restored from a backup.
A copy is now queued only in a transaction that finds the whole file.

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
| the relay's folder | grows by 11 MB a night, most of it archives, which were not yet compressed |

## Half a year

[retiring-nights.py](retiring-nights.py) plays nights on the real programs. Rows fall due after 40 nights, and the retention is 7. There is one keeper, one phone, and a quiet circle whose member syncs. No circle is abandoned.
Each column is one run on an overloaded machine, so times are processor times. The aim is 50,000 rows a night, and no run had that many. Ranges are from night 60 on.

| | at first | with copies | and a full checkpoint each retention | the same |
| --- | --- | --- | --- | --- |
| rows a night, and nights | 10,000 and 135 | 25,000 and 180 | 5,000 and 180 | 25,000 and 95 |
| build | release | release | optimised debug | optimised debug |
| live rows | 400,000 | 1,000,000 | 200,000 | 1,000,000 |
| a phone's folder, MB | 100 to 139, and never falling | 220 to 324 | 44 to 52, and 47 to 48 from night 70 | 219 to 232 |
| a first install's folder, MB | 99 to 135 | 217 to 316 | 43 to 51 | 213 to 224 |
| its time, s | 4.2 to 11.9 | 7.3 to 20.3 | 1.5 to 2.7 | 7.6 to 10.0 |
| a phone reads a night's inserts, and its retiring: medians, s | 0.27 and 0.28 | 0.69 and 0.72 | 0.16 and 0.17 | 0.79 and 0.85 |
| peak memory of a phone's sync, and of the keeper, MB | 51 and 108 | 54 and 340 | 57 and 79 | 59 and 114 |
| rows in archives at the end, all as expected | not counted | 3,500,000 | 700,000 | 1,375,000 |

**The sixteen nights had hidden that nothing was level.** A full checkpoint fell due by the weight of the writes, and batches of inserts and retirings weigh little. So about 80 nights passed between two.
Until then no phone pruned the reference history. The keeper's 340 MB came with one delta checkpoint that spanned most of those nights.

A keeper now publishes a full checkpoint once the store has forgotten a copy or a deleted row that came after its last, which is about once in a retention. Circles had that rule already, for what the store forgets.
A retiring used to leave nothing to forget, so by reading it never moved a quiet circle to publish. The copies now do.

A copy took about 32 bytes for each row, which is 5.6 MB on a phone with 25,000 rows a night. Reading a retiring costs a phone up to 8% more than the night's inserts, where the aim is no more.

The relay's log file stayed at 26 MB from night 74 to 95 of the last run. Its whole folder grew in every run, to 546 MB in that one. These runs cannot show where that ends: a relay keeps every chunk for six hours, and each was over within one.
Not measured: the bytes of an install, the app's longest wait, and a query of one day now that archives are compressed.

## Not done

- A circle that nobody opens holds the store's reference history back, on every phone, for retired rows as for deleted ones.
- A closed circle makes no archives, so its rows stay. Relays refuse its writes and cannot see their purpose, so retiring there needs a kind of write of its own.
- A restore is one write, so an archive of over 2 MiB can be queried and not restored.
