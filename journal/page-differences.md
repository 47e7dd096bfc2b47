# Storing page differences

**The problem.** A phone writes over 10 GB a day to its flash, and the target is 1 GB. A write is about 70 bytes, but it changes three or
four scattered pages, and SQLite writes each of those whole, twice.

**The outcome.** Two designs were measured. Smaller pages miss the target nearly six times over. [The page file](../docs/internals/page-file.md)
meets it, and is now the storage of every folder that has a key. A folder without one stays an ordinary SQLite file, and misses the target.
2eb06b3 is a late commit in which native devices used SQLCipher, and 91ab3db replaced it.

## On devices

A whole day at 2 million rows, by the command in the next section with `--storage pages`, just before 91ab3db. The load was 40 to 70 on 32 cores.
SQLCipher's column is from the earlier run below, so only its bytes compare exactly.

| | SQLCipher | page file |
| --- | --- | --- |
| **a day, MB written**, with one merge of 367 | **13,224** | **882** |
| 11 hours behind, MB written | 4,207 | 188 |
| first install: MB written; peak memory, MB | 1,593; 338 | 1,249; 115 |
| just before the merge, warm: one visit, a patient's visits and 20 rows of a join, µs | 25; 2,041; 764 | 34; 2,159; 882 |
| the same: a scan, and opening, ms | 773; 2 | 1,101; 10 |
| the same, cold: 20 patients' visits, and a scan, ms | 172; 1,170 | 349; 1,586 |

That run's catch-up peaked at 149 MB of memory. The staging copy's cache has since gone from 48 MB to 16.
A second run, at d1ca4e1 and a load of 60 to 110, wrote 880 MB in the day. Its syncs peaked at 98 MB, its install at 118.

`./run phone` at 492,000 rows and 246,000 writes a day, over the mobile link, one run each at a load of 40 to 75. The page file has the
changes of 302e415. The day leaves out merges, which add two thirds at most.

| seconds; MB written; peak MB | SQLCipher (8d3d6bd) | page file |
| --- | --- | --- |
| 12 minutes, cold | 1.6; 29; 37 | 1.2; 0.7; 46 |
| 11 hours | 8.9; 792; 100 | 7.1; 31; 88 |
| joining a large circle | 1.8; 471; 70 | 1.9; 39; 74 |
| leaving it, which in a page file ends with a merge | 2.5; 550; 64 | 5.0; 176; 70 |
| a day, MB written | 3,788 | 113 |

A local commit's median, in three runs side by side at 50,000 rows and a load of 90 to 110, was 2.3, 1.8 and 1.6 ms on SQLCipher, and 3.3, 1.4 and
1.5 ms on a page file. That is too noisy to show a difference. No phone has been measured. On Apple's systems the page file's sync is the full
one, which SQLite by default does not ask for, so a commit there is likely to be slower and safer.

## The comparison of designs

`./run storage --size full --set phone.day_seconds_on_screen=60`, in one run, when that command still had all five kinds of storage. Five of a nurse's phones ran the real library side by side, on
loopback and ext4, with 2 million rows and the mix of `workloads/peak.toml`. All of a day's million writes were made, with a sync after each
96th of them. The syncs are scaled to 88, and the two hours on screen from one minute. Bytes are `wchar`, which leaves out the file system's
own writes and its rounding of each sync to a block. The load was 50 to 140 on 32 cores, so the times are rough. Both page files are encrypted.

| | SQLite, no key | SQLCipher | SQLCipher, 1 kB pages | page file | page file, zstd base |
| --- | --- | --- | --- | --- | --- |
| 88 syncs, MB written | 11,108 | 11,160 | 5,014 | 438 | 438 |
| two hours on screen, MB | 2,055 | 2,064 | 788 | 66 | 66 |
| one merge, MB | | | | 727 | 366 |
| **a day, MB** | **13,163** | **13,224** | **5,802** | **1,231** | **870** |
| a day, processor seconds | 120 | 191 | 201 | 192 | 221 |
| peak memory in a sync, MB | 59 | 59 | 61 | 70 | 69 |
| the folder in the evening, MB | 804 | 817 | 933 | 1,068 | 774 |
| first install, MB written | 1,843 | 1,593 | 1,710 | 707 | 708 |
| first install, peak memory, MB | 179 | 338 | 347 | 344 | 346 |
| 11 hours behind, MB written | 3,897 | 4,207 | 2,656 | 184 | 183 |
| 11 hours behind, processor seconds | 21 | 37 | 42 | 37 | 41 |
| 11 hours behind, peak memory, MB | 111 | 111 | 117 | 139 | 143 |
| a local commit, median and p99, ms | 2.5, 12 | 4.0, 16 | 5.1, 17 | 4.0, 10 | 4.1, 13 |

In the end every phone had the keeper's rows. A staging copy is free in a page file, but the library was not told so, and chose when to
make one as it does for its own files.

Reads were timed just before the merge, when they are slowest, as the best of three rounds. Warm figures are processor time. The queries
range over all the rows, so SQLite's own cache seldom has their pages. For cold figures the files were dropped from the system's cache.

| | SQLite, no key | SQLCipher | SQLCipher, 1 kB pages | page file | page file, zstd base |
| --- | --- | --- | --- | --- | --- |
| warm: one visit, µs | 12 | 25 | 12 | 28 | 42 |
| warm: a patient's visits, µs | 682 | 2,041 | 2,357 | 2,169 | 2,446 |
| warm: 20 rows of a join, µs | 132 | 764 | 767 | 710 | 848 |
| warm: a scan, ms | 231 | 773 | 1,668 | 658 | 968 |
| warm: opening, ms | 2 | 2 | 2 | 15 | 15 |
| cold: opening and 20 patients' visits, ms | 124 | 172 | 199 | 438 | 522 |
| cold: opening and a scan, ms | 294 | 1,170 | 2,661 | 1,991 | 2,584 |

With a compressed base, warm queries take 1.1 to 1.7 times as long as on SQLCipher, and cold ones 2.2 to 3 times. Against SQLite without a key
warm queries take 3.6 to 6.4 times as long. A page file without a key was not measured, and may well be over twice as slow as that.

An earlier experiment tried other ways to tune SQLite's own files. Of 25,300 bytes for each write, 2 kB pages left 14,700, holding an hour's
changes in memory left 13,300, and a table of changes under views left 11,400 and made a join take seconds.

## Choices inside the page file

- **One file, not a base and a log.** A base is only the first frames. There is one format, a rename switches everything at once, and a copy
  of any prefix is a valid backup.
- **The nonce is not stored with each record.** A random one would add 12 bytes to records that are often shorter than 100, and would not stop
  a record from another history being put in its place. A salt for each run of appends, vouched for by the chain of frames, does both.
- **SQLite's journal keeps page numbers.** The pages are in the file already. Changing 120 MB in one transaction and merging takes 24 MB.
- **Two locks for writers, and one for appending.** A load commits to its staging copy while it holds the main database's lock.
- **The change counter is never stored.** A copy of a database would repeat its values with other contents, and SQLite would trust a stale cache.
- **A merge is due at 1.2 times the database**, so that [a folder stays near a plain file's size](importing.md#the-size-of-a-file). Rows that do not compress are then written up to six times over.
- **The syncer merges, a step for each poll.** A thread would have needed its own simulation. A merge of 2 million rows takes 8 s of a server's
  processor and a phone is slower, so it saves its progress.
- **Merges for purges have a daily budget.** With one for each purge, a day with two would write 1.25 GB. If purges always waited for the day's merge, even
  a small database would keep a lost circle for a day. Overwriting only the dead records would break readers' snapshots.
- **Leaving a large circle still costs much**: about 940 MB at 2 million rows, for the scrub, its temporary files and the merge.
- **SQLite's C interface, directly.** `sqlite-plugin` does not pass on the one call that tells a commit from a rollback.

## The checks

Before devices used it, 2,000 seeds of the fault test passed, with 146,501 commits, 22,849 power cuts and 17,127 merges. So did 300 seeds of each differential test.

The code was broken on purpose in 21 ways, such as a missing sync, a fixed salt and an unchecked predecessor. The tests caught 18. Two more,
a reader that does not sync and a merge without its last pass, are caught now. The last has the journal take every page for the committed one.
That is untrue only of the change counter, so nothing shows. One of these runs also found a real defect: after an interrupted change of key,
a power cut could bring back the old file although the new key had opened the new one.

## Wrong guesses

- An earlier experiment put a day's log at 200 to 400 MB, which would have left room for a plain merge. It is 500 MB, so the base must be compressed.
- Keeping [the digest's latest elements apart](digest.md) was expected to help both designs. With 4 kB pages it saves nothing.
- Records were made while the lock for appending was held. That lock is not fair, so the app's commit could wait while a staging copy flushed its
  whole cache. That is the likely cause of a wait of 685 ms at 2 million rows.
- A damaged page was reported as an I/O error. The simulation found that SQLite then rolls the transaction back even where it ignores the error, as
  when it loads its statistics. It is now reported as corruption.

## The review of its encryption

Someone who wrote none of it read the cipher, the frames, the log and the merge, and ran nothing. She found no reuse of a nonce, and no way
to splice frames or mix files. She did find four defects. Each now has a test that fails without its fix.

| defect | fix |
| --- | --- |
| After a read that failed once, a merge could leave out commits and erase the old file. | It plans again if the log's end has moved. |
| Damage to the log's last block, with its durable commits, passed for a torn write. | A sync mark in a block of its own. It costs each durable commit one more dirty block. |
| An abandoned merge left its salt in freed blocks. | Its header is erased first. |
| Each commit's length was in the clear, so one copy of the file was enough to test guesses at compressed content. | Prefixes are masked, and frames padded. |

## The second review

A second reader, who also wrote none of it, read the crate and the device's use of it once devices had it. She confirmed the four fixes and ran their
tests. **Her verdict is that the encryption is sound, and that the page file can be kept**, with the first fix below.

She followed the nonces through a crash, a torn write, a rollback, a restored copy, two processes, a resumed merge, a temporary file and a change of key,
and found no reuse. No frame or record can be moved or taken from another history. The locks are taken in the order merge, writer, append, and a writer's
lock is never waited for inside the crate, so they cannot deadlock. A purge or a change of key leaves nothing beyond
[the limits that are listed](../docs/internals/page-file.md#merging-and-purging).

| defect | fix |
| --- | --- |
| A power cut while a transaction of over a megabyte was being rolled back could leave the file refused for good, with its outbox and keys. A file system may zero the first of the frames that are cut off and keep the later ones, which said that the first had been synced. | A frame vouches only for what precedes the latest commit. The test builds such a file, since the simulated disk cuts a file short at once or not at all. |
| Two wrong reads in a row could make a writer cut off good frames. This was found by reading, and has no test. | It cuts only when the second look also finds a bad frame. |
| No folder would open on Android, with a key or without, because Rust has file locks there only from 1.98. This is from Rust's own tracker, and was not run. | The script that builds for Android demands that version. |

These remain:

- An append rewrites the disk's block that holds the end of the commit before it. SQLite's write-ahead log does too. But on a disk that spoils such a block in a
  power cut, SQLite would drop those commits silently, and the page file is refused.
- A reader can see a commit whose sync then fails, and which its writer takes back. SQLite shows a commit only after its sync.
- A process that is suspended while it appends holds up the other database's writer, without a time limit.
- A member who can write rows and also watch the file's size can still test guesses. Padding to 64 bytes only makes her need more tries.

## Parity, against decay

The second review also found that one damaged byte in the latest saved map, or in a summary after it, refused the whole file, with its outbox and keys.
At 2 million rows that is a megabyte of map, and up to 16 MB of frames. A plain SQLite file loses those tables only through a page of its schema or
of their own, or through its write-ahead log.

| option | why not |
| --- | --- |
| Ignore a damaged map, and read the log from its start. | It mends the map alone. |
| Write each summary twice. | Flash loses whole blocks. One block holds the records of about eight commits, and the outbox's pages are differences that depend on them. |
| Salvage the commits before the damage. | It drops the later ones, which the app was told are durable. |
| Keep the outbox and keys in a second file. | They must change in one transaction with the rows. |

So the file now has [parity](../docs/internals/page-file.md#damaged-blocks), which mends any one block of a group, whatever it holds. A test damages each block
of a file in turn. Only the header and the last 17 blocks can still cost a row, however large the file is. Parity for those last blocks would have
to be rewritten by each commit, and was not built.

A wrong guess: the first repair wrote the whole block back, and did not sync. The simulation then cut the power, which garbled the sound bytes of that block, and
damaged a second block of the group. A repair now writes only the bytes that are wrong, and syncs.
