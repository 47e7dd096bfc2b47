# Resuming from old backups, copied folders and restarted relays

[Resuming](resume.md) left some faults on the relay's side. Before this work, 5 of 600 new seeds of the story `restores` failed.

## A returned snapshot

A roster snapshot forgets what is needed to check writes up to its *horizon*. A relay admits one only when it has a checkpoint past that. A returned snapshot skipped the check, and the
checkpoint could be in the lost part. The relay then ended every session that was behind the horizon. The first guess was that this took two losses. It takes only a backup that is older than the retention.

| option | result |
| --- | --- |
| Drop the relay's check of the horizon | Devices cannot check those writes, so they would accuse the relay. |
| Never return such a snapshot | Its roster's later changes go with it. Every admin is then ahead in a roster, and none can be the source, even when all devices have reported. |
| Treat the audience as empty | It loses the backup's rows if no source comes. |
| Return it if the log's checkpoints, or a reported source, reach the horizon | Chosen. |

Once such a snapshot is in the log, its audience cannot resume from the log alone, and waits for a source. If all of those are gone, the operator restores the backup again.
A reader that is behind a horizon is now offered checkpoints, even if the restored trim points are lower.

## When a circle stops waiting

A circle does not wait for all its members if one of them had read far enough. That was judged by her roster cursor, which a greeting moves to the head before any rows arrive.
It was also believed of a member who had since dropped her copy and loaded the backup's. A report now has the data cursor, and that counts only for the very copy that was reported with it.
"Far enough" was the store's source. It is now the furthest device whose rows of the store stay.

## Reports

| where to keep them | why, or why not |
| --- | --- |
| In the trim points | Thousands of conditional writes to one value conflict. |
| In the log | A stopped log must not grow, or no device's history extends it. |
| The sequencer's whole memory, now and then | Up to 256 MB each time, and a device that syncs once is answered before it is durable. |
| Each report with news, as a chunk | Chosen. Every engine and the mirror have chunks, and unused ones are collected. |

A new sequencer plays them again in order. Each carries the number of its stop, since a backup holds chunks too: its old reports could otherwise end the next stop as needless.

## A copied folder

| sign | why, or why not |
| --- | --- |
| Inode numbers | A deleted file's is used again at once, and overwriting keeps it. |
| The log's time of creation | Overwriting keeps it. |
| A file's last change of status | `chown -R` moves it. It is the fallback where a file system has no time of creation. |
| The time of creation of a file that each start makes anew | Chosen. |

A snapshot of the disk keeps all of these. So does copying files over the originals, if the copy was made since the relay last started. Only a mirror or a device can then tell.
Stopping at every start would be safe, and would make each crash wait for an admin.

## What more seeds found

| fault | fix |
| --- | --- |
| A replacement's cut counted the first source's pins, which it was about to read. One that was offline then never could, and the store stayed closed. | A cut is only ever what its source has reported. Such a device is first asked to sync. |
| Two silent devices could replace each other for ever. Found by reading. | One that has failed as a source counts again only once it reports. |
| A device's cursor passed a circle's writes while a backup lacked them. The next backup had them, and the device accused the relay. | It loads the circle again if it is not level and its cursor is past the cut. |
| A device was revoked between its report and its reading of the rosters. It erased writes on the word of a source that was then replaced. | Every device is told the cut that holds without that source. |
| A revoked device was shown only the first of two resumes, and erased what the second had cut. | It lists all after the lowest cut, whatever it is shown. |
| A revoked device never ended if it was sent a snapshot in place of its revocation. | It believes a known admin's snapshot. One that has forgotten it counts if the resume had kept its enrolment. |
| Trimming deleted a key's wraps because the next epoch had opened. That opening had been returned, with no wraps, so the circle could not be read. | A returned opening makes no wrap spare. |
| Two resumes got the same position, since a device had read the first beyond its cursor. | A resume also skips past every returned change. |

Two failures were the checker's. It held a removal against a device although that removal had come back, with a later add. And it took a row for absent if its write had ended as `saved` with `NoVerdict`.
