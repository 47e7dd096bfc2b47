# The promise check on format 7

Format 7 changed how deletes are undone, how late writes are converted, the order of sending, and what happens after a restore. Someone who wrote none of that brought
[the promise check](../deploy/promise-check/README.md) and [the list of promises](../deploy/promise-check/promises.md) up to date, and ran it on new seeds. This page has every run.

All used the test build (`opt-level = 1`), on a 32-core machine whose other work kept its load between 40 and 290. So a run made fewer writes than a quiet one would.
To repeat one, give `deploy/promise-check/check.py` its seed, seconds and flags. A seed fixes the choices and not the timing.

## The runs

"The join" is finding 1 below. It counts against P41 and P101, and through them against P64, P65 and P128. A fault of the check was mended, and the same record was then judged again.

| commit | seed | seconds, flags | writes in the log | result |
| --- | --- | --- | --- | --- |
| b9fb6336 | 9001 | 60 `--embedded` | 1,059 | **Failed:** the join. Rows could not be judged, since the record did not say what undos name. |
| b9fb6336 | 9002 | 60 | 1,024 | **Failed:** the same. |
| b9fb6336 | 9003 | 60 `--embedded` | 1,106 | **Failed:** the join, and changes a to d of the check. |
| b9fb6336 | 9004 | 60 | 1,000 | **Failed:** the join, and change d. |
| b9fb6336 | 9005 | 60 `--embedded --storm` | 383 | **Failed:** the join. |
| b9fb6336 | 9006 | 60 `--storm` | 1,114 | **Failed:** the join. |
| b9fb6336 | 9007 | 60 `--mirror` | 1,119 | **Failed:** the join, and change e. |
| 5fd36ae1 | 9008 | 75 `--embedded --storm` | 1,152 | **Failed:** the join, and change d. Four lies went unnoticed (change f). |
| 5fd36ae1 | 9009 | 75 | 1,839 | **Failed:** the join. |
| 5fd36ae1 | 9010 | 60 `--restore` | 1,478 | **Failed:** the join. |
| 5fd36ae1 | 9011 | 75 `--embedded --storm` | 1,330 | **Failed:** the join, and changes d and g. |
| 5fd36ae1 | 9012 | 60 `--behind` | 1,190 | **Failed:** the join, and finding 3 (P23, P81). |
| 5fd36ae1 | 9013 | 75 `--embedded --storm --keys` | 1,340 | **Failed:** the join. |
| 9f469c40 | 9014 | 60 `--storm` | 960 | **Failed:** the join, finding 4 (P5), and change a. |
| 9f469c40 | 9015 | 60 `--embedded --reset` | 1,365 | **Failed:** the join. |
| 9f469c40 | 9016 | 75 `--embedded --storm` | 1,079 | **Failed:** the join, and change h. |
| 9f469c40 | 9017 | 45 `--control` | 444 | The loss was noticed, as it must be. |
| f2494f3a | 9018 | 60 `--behind` | 984 | **Failed:** change g. With that, it holds. |
| f2494f3a | 9019 | 90 `--storm` | 1,121 | Holds. |
| f2494f3a | 9020 | 75 `--embedded --keys` | 1,397 | Holds. |
| 7918ccb9 | 9021 | 60 `--trimmed` | 1,125 | Holds. A write of a lost author was only listed, which is P81's exception. |
| 7918ccb9 | 9022 | 60 `--embedded --storm` | 999 | Holds. |
| 74bbba04 | 9023 | 60 `--restore` | 1,307 | Holds. |
| 74bbba04 | 9024 | 60 `--storm` | 1,080 | **Failed:** finding 5 (P123). |
| 74bbba04 | 9025 | 60 | 1,385 | Holds. |
| 74bbba04 | 9026 | 60 `--mirror` | 1,158 | Holds. |
| 74bbba04 | 9027 | 60 `--embedded --storm` | 1,121 | Holds. |
| 74bbba04 | 9028 | 60 `--embedded` | 1,419 | Holds. |
| 048561fc | 9101 | 45 `--embedded --storm` | not noted | Holds. Run by the integrator, and not independently. |
| 048561fc | 9102 | 45 `--mirror` | not noted | The same. |

Until change f, a run with a short retention could skip its last views: 9003 to 9008, 9011 and 9013. `--sdk` was not run. "Holds" allows the documents' exceptions, of which P45's arose in most runs.

**Lies.** After change f, `--falsify` noticed every lie that a record gave occasion for: 28 in 9016 and 29 in 9015. Four more were tried alone, and noticed, in later records. That covers 34 of the 35.
The other is a write that only others had read, and that does not come back. It was tried in one record of `--trimmed`, which gave no occasion for it.

**Stored data and known losses,** at 5fd36ae1 and 74bbba04 alike. All 77 comparisons of stored data held. Of the nine cases of known losses that need no SDK, eight held. The ninth, on defaults, fails in four of its seven parts:
a stored rowid, a stranger's circle, a revoked phone's paper key, and one of two admins erasing a circle. The seven cases that need an SDK were not run.

## What it found in the product

1. **Joining a stopped store accused an honest relay.** An invite or a link got `RelayTampered`, and not `RelayRestored`. Fixed in 84e6bb53. Every run now tries such a join.
2. **An audit showed an undo as a write with no changes,** and a row's history ended at its delete. Found by hand. Since 654023b2 it gives the delete's position and the number of rows. Version 6 gave the rows.
3. **A circle resumed from its manager's older copy** 2.4 s after the store, although a member had reported later writes. Two members with usable copies connected 2 s too late. Saved writes lost their place,
   and those of lost authors were only listed. Nothing was erased. No later run was set up to show whether this still happens.
   In the same run a spanning write's circle part lost when it was sent again (limit B). Its author's outbox said `lost`, although the store's part had applied.
4. **A retried key update that then loses cannot be restored.** `retry` redoes a rejected key update as a delete and an insert. If that loses, the conflicts list those two as `SchemaChanged`, with no migration in the store,
   and a restore fails as `CannotRestore`. The content is kept. **Open.**
   To see it, update a circle row's key offline, be removed and added again, and `retry`. Let another member edit the row, and then sync.
5. **`retry` loses values in silence after a drop. Open.** It leaves out the rows of a table, and the values of a column, that a migration has dropped since. It then removes the rejected item, which had their only copy.
   A late write would keep them as `TableDropped` or `ColumnDropped`. To see it, insert a circle's row offline and be removed. Have the admin drop one of its columns and add you again, and then `retry`.
   The cause is that `capture/retrying.rs` redoes changes as a restore does. The smallest fix is to fail as `CannotRetry`.

## What changed in the check

The model now keeps deleted rows, as [the guide](../docs/guide/undoing.md) says, and compares them with every view. The load retries rejected writes. Six new lies cover undos, retries and cancelled adds.
[A second reading](#a-second-reading-of-changes-a-to-h) narrowed several of them.

| | the check had assumed | the rule now |
| --- | --- | --- |
| a | An undo's rows are in the log. | It names them. They are those that the call takes off its device's list, and their values come from the model. The outbox has their number only until the write applies, so the audit's is used. |
| b | All devices end at one position. | They log by themselves that deleted rows are forgotten, which changes digests. They now sync until they are level, and all digests must then agree. |
| c | A lost strict write lists all its changes. | It lists what its author did. |
| d | (Three wrong guesses in the new model.) | An inserted row whose reference is nulled leaves no record. A reference in a circle that a migration nulls leaves one. An undo that finds the row of a nulled reference gone is `RowDeleted`. |
| e | An applied add is in the roster. | It may be cancelled, if its outbox says so and its device has since queued that user's removal. No such add may come behind the removal. |
| f | The witness has read to the log's end. | Change b took the last views beyond that, where they were skipped in silence. Only `--falsify` showed it. The witness now reads again, and a skipped last view is reported. |
| g | The log has each reference as it was written. | A retry, or a conversion for a migration, nulls a `SET NULL` reference whose parent has gone. Only that is allowed. |
| h | A write made after a device's restore never ends as `DeviceCopied`. | A retry may, if the backup had the rejected write. That is how it [happens at most once](retrying.md). The guide had not said so, and now does. It is an exception to P14. |

A relay that is restored without `--nothing-lost` now serves no join, so the check of backups passes that flag.

Retries are thinly exercised: a run makes from none to a handful that succeed, since few authors have their right back in time.

## The list of promises

It had 121 promises, of which 64 had an exception. It now has 139, of which 67 have one: 63 of the old 121, and 4 of the 18 new. None was dropped.

- Four exceptions went: P89, P92, P97 and P106. P25, P40 and P52 gained one.
- **P79 is no longer kept.** Old and new programs do not work together.
- The documents promise less than those of version 6 in P40, P52, P81, P82, P83 and P103, and the page marks each. The exceptions of P14, P23, P24 and P45 are wider too.

## The runs after the defaults changed

A second person, who wrote none of the product either, made these, with the test build on the same busy machine. "A draft" is 07281e93 before it was merged.

| commit | seed | seconds, flags | writes in the log | result |
| --- | --- | --- | --- | --- |
| a draft | 9201 | 45 `--embedded --storm` | 636 | Holds. |
| a draft | 9202 | 45 `--storm` | 503 | Holds. |
| addc5793 | 9203 | 60 `--mirror` | 871 | Holds. |
| addc5793 | 9204 | 60 `--behind` | 1,016 | Holds, with P81's exception. Finding 8. |
| addc5793 | 9205 | 60 `--restore` | 1,100 | Holds. |
| addc5793 | 9206 | 60 | none | Did not start: its copy of the check lacked the cluster's programs. |
| 1a49db68 | 9207 | 60 `--embedded` | 862 | Holds. |
| 1a49db68 | 9208 | 60 `--embedded --storm` | 820 | Holds. |
| 1a49db68 | 9209 | 60 `--mirror` | 896 | Holds, with P26's exception. |
| 1a49db68 | 9210 | 60 `--behind` | 894 | **Failed:** finding 6 (P81). |
| 1a49db68 | 9211 | 45 `--control` | 577 | The loss was noticed, as it must be. |
| a4618c3c | 9212 | 60 | 968 | Holds. |
| a4618c3c | 9213 | 40 `--behind` | 570 | Holds. |
| a4618c3c | 9214 | 45 `--restore` | 742 | Holds. |
| 07281e93 | 9215 | 60 `--storm` | 435 | Holds. |
| 07281e93 | 9216 | 60 `--mirror` | 672 | **Failed:** the recorder used an invite that had been made in an outage, before its device had synced. It now syncs. No promise was broken. |
| 07281e93 | 9217 | 45 `--embedded --reset` | 617 | Holds. |
| 33db9997 | 9218 | 45 `--storm` | 701 | Holds. |
| 33db9997 | 9219 | 45 `--behind` | 809 | Holds. |
| 33db9997 | 9220 | 45 `--mirror` | 886 | Holds. |
| 33db9997 | 9221 | 45 `--embedded --storm` | 801 | Holds. |
| 33db9997 | 9222 | 45 | 774 | Holds. |
| 33db9997 | 9223 | 45 `--restore` | 734 | Holds. |
| 33db9997 | 9224 | 45 `--embedded` | 667 | Holds. |
| 0d74b403 | 9225 | 45 `--embedded --storm` | 578 | Holds. |
| 0d74b403 | 9226 | 45 | 769 | Holds. |
| 7992ed7a | 9227 | 60 `--storm` | 782 | Holds. |
| 7992ed7a | 9228 | 60 `--embedded --storm` | 897 | **Failed:** finding 9 (reported under P7, P8 and P42). |
| 7992ed7a | 9229 | 45 `--mirror` | 786 | Holds. |
| 7992ed7a | 9230 | 45 `--behind` | 1,016 | Holds, with the exception of P81. |
| 7992ed7a | 9231 | 45 `--restore` | 867 | Holds. |
| 7992ed7a | 9232 | 45 | 597 | Holds. |
| 7992ed7a | 9233 | 45 `--embedded` | 678 | Holds. |

The large store must turn the new defaults off, or its load would stop. So `defaults.py` runs small stores beside it, which change no setting. Seeds 9203 to 9205 had none, and 9207 to 9214 had no consent or suspension.
They missed the four faults that 7992ed7a mends, which someone else found by hand. From 9227 on they have the one that lost a circle's key. That story fails on 0d74b403.
No build with a rule broken on purpose was tried. The model also has two new rules: an update of a key files no deleted row, and a later write that leaves a reference NULL erases its earlier records.

All 77 comparisons of stored data held at 33db9997, 0d74b403 and 7992ed7a. `--sdk`, `--trimmed` and `--keys` were not run.
Five restores were tried by hand on the draft, and no row was lost. One kept a suspension. The others lost a suspension, a reinstatement, a hold and a confirmation.

### What they found

6. **A member who has read past the store's cut cannot be a circle's source. Open.** In 9210 the store resumed at 1415. Three members had read one more write to the store, at 1416, and reported in time.
   Two circles resumed from other members, at 1400 and 1401. The saved writes at 1403 and 1413 were then only listed as voided, since one author was lost and the other removed. Nothing was erased.
   That fits limit A, but P102 promises the best-informed member's rows. The check was left as it is, so `--behind` can fail again.
7. **59475f7b let a circle's value into the store.** It allowed dropping a store's column whose name a circle table had taken, and refused only the statements whose meaning changed. It missed a stored view,
   `SELECT * FROM visit JOIN note USING (id)`, whose `status` became the note's. Thirteen other statements were refused. Found by hand, and reverted in 91f60b89.
8. **A sync can fail as `BadCheckpoint`** between a circle's resume and its source's checkpoint, although nothing is damaged. The next sync works. **Open.** It also arose in 9210.
9. **A killed commit can be absent, and take effect later. [Fixed](killed-commits.md).** In 9228 a command was killed while a follower had its plain folder open. The next read lacked its write, which appeared once the follower was killed too.
   A kill at the commit's last `fsync` repeats that, on 52ec8ed2 as well. The likely cause is that SQLite's log has the commit, and its shared index lacks it until a recovery.
   Another commit in between discards it, so a write that the app makes again does not apply twice. The check was left as it is.

Findings 3, 4 and 5 have since had fixes.

## A second reading of changes a to h

| | what it let through | now |
| --- | --- | --- |
| a | An undo has no changes in the log, and a part with none could lose for any reason. | One loses as `AlreadyResolved` only to a rival, or after the retention. Any other loss needs a reason, like a write's. |
| b, c | Nothing. | Unchanged. |
| d | A circle could forget a nulled reference after the retention, although nothing else has it. | It must stay listed while its row is untouched. |
| e | An add could cancel users whom it did not name, or by a removal that came after the view. A removal that did nothing could be overtaken by its device's earlier add. | Each is reported. |
| f | A run whose last views were skipped still exited with 0. | It fails. |
| g | A retry could null a reference if its parent had only been edited, could null any column, and could leave out a sum. A conversion could null one whose parent was inserted after the migration. | The parent must have been deleted since its author looked, or have come from a write that lost. |
| h | Any retry could end as `DeviceCopied` if some backup had its write, even an unused one. | Only on the copy, and before its first sync. |

`--falsify` on 9207 noticed 25 of the first 26 lies that had an occasion. The other had picked an undo that lost to the retention, and not to a rival. A new lie, a retry that nulls a column, was missed too,
because the first repair of g took a missing column for NULL. Both are noticed now. So is another new one, an undo that loses to no rival. No lie covers the changes to d, e and h.

## A second reading of other checkers

These were read, and not run.

| change | verdict |
| --- | --- |
| 7578f139, the lab reads a stopped store | As strict. The control would also have passed on an empty log, which 1a49db68 ends. |
| 47ba368a, the test command's schedule | It drops and loosens no test. |
| The simulation's creators and vouches, and its seeds 849 and 924 | Stricter. |
| Its cautions and ledger after a restore, its undos, and its forked relay | As strict, under the new rules. |
| Its holds | Looser at first: a hold excused a missing key in any audience, and for good. 54edd9d3 narrows both. |
| Its suspensions | Looser at first: a suspension passed for any revocation. It still does once consent has been set. Its main stories run with consent off. |
| `end_to_end/disks.rs` passes `--nothing-lost` | As strict. A new test covers the default. |
| `schema/confinement.rs` in 59475f7b | Looser: finding 7. |
| `end_to_end/sizes.rs` | **Looser.** It measures after the retention, so nothing bounds a writer's folder before then. |
| b2c2f58a, keys of suspended devices | Stricter on secrecy. **Looser** otherwise: once an audience has withheld a key, any of its devices may lack one for a while. |
| 564bf752, the cut that a relay states before the source has published | As strict: it expects the cut itself afterwards. |
| 65908702, the SDKs' salvage tests | As strict. They would not end if every commit came to take more than one block. |
| 6810adc3 and f1362b93, the app's tests in three files, and fewer stages at once | No test or assertion changed. Each of the three files now has the 600 s that the one had. |

The list now has 147 promises, of which 69 have an exception. P13's went, and those of P62, P101 and P112 are narrower. P45's is wider. P55 gained one, since a paper key can be on hold, and two of the eight new promises have one.

## The runs after the feed, the directory and the work on speed

A third person, who wrote none of the product, made these, with the test build, at a load of up to about 100 on 32 cores. The check now has consumers of the change feed, stores that are suspended or full, and rival admins.
From 9316 on it also has a staff directory.

| commit | seed | seconds, flags | writes in the log | result |
| --- | --- | --- | --- | --- |
| not noted | 9210, 9301 | 60 and 45 `--behind` | not noted | Both hold. Run by the author of the fix for finding 6, and not independently. |
| 86f42071 | 9302 | 45 `--behind` | 598 | **Failed:** finding 10 (reported under P81). Run by the same person. |
| f18997dc | 9310 | 45 `--embedded --storm` | 453 | Holds. |
| f18997dc | 9311 | 45 | 746 | Holds. |
| dc6687f1 | 9312 | 45 `--behind` | 566 | **Failed:** change l (P82). With that it holds, with the exceptions of P26, P82 and P102. |
| dc6687f1 | 9313 | 60 `--storm` | 734 | Holds. |
| dc6687f1 | 9314 | 45 `--mirror` | 678 | Holds. |
| dc6687f1 | 9315 | 45 `--restore` | 594 | Holds. |
| fedcfaca | 9316 | 45 `--embedded --storm` | 558 | **Failed:** finding 11 (P22), and change n (P154). |
| fedcfaca | 9317 | 45 `--storm` | 551 | **Failed:** change n. All else holds. |
| fedcfaca | 9318 | 45 `--behind` | 577 | **Failed:** change n. All else holds, with P81's exception. |
| fedcfaca | 9319 | 40 `--embedded` | 812 | Holds. |
| e178970a | 9320 | 60 `--storm` | 684 | Holds. |
| e178970a | 9321 | 60 `--embedded --storm` | 852 | Holds. |
| e178970a | 9322 | 45 `--behind` | 944 | Holds. |
| e178970a | 9323 | 60 | 1,115 | Holds. |
| ff2493aa | 9324 | 55 `--trimmed` | 902 | Holds, with P82's exception. |
| ff2493aa | 9325 | 45 `--embedded --reset` | 869 | Holds. |
| ff2493aa | 9326 | 90 `--embedded --storm --keys` | 1,529 | Holds. |
| 6642157c | 9330 | 40 `--storm` | 499 | Holds. |
| 6642157c | 9331 | 40 | 705 | **Failed:** the judge crashed (change o). With that mended, the same record holds. |
| 6642157c | 9332 | 40 `--embedded --storm` | 613 | Holds. |
| 6642157c | 9333 | 40 `--embedded` | 808 | Holds. |
| 6642157c | 9334 | 40 `--mirror` | 858 | **Failed:** finding 12 (P22, and through it P64, P65 and P128), and change p. It still fails. |
| 6642157c | 9335 | 40 `--restore` | 760 | Holds. |

All 77 comparisons of stored data held at 6642157c. `--sdk`, `--control` and the cases of known losses were not run.

### What these found

10. **After a loss, a copy's unsaved write can be in no conflict.** In 9302 two copies of one device wrote before the relay was lost. One had sent nothing, and the other had used the numbers of its first three writes.
    Those ended `unknown`, as `DeviceCopied`, with their content in the outbox. No saved write was missing, so P81 was the wrong name. But the reference said that such a write is in the conflicts, so the check was right to fail.
    The reference was changed, and not the product (3b292aa5). That widens P14's exception.
11. **A late insert loses where version 6 applied it.** Insert a row offline. Let an admin make two migrations, in either order: `DELETE FROM dose WHERE id = 'another'` and `UPDATE dose SET level = level + 1`.
    The insert loses as `SchemaChanged`, and its content is in the conflicts. Either migration alone lets it through. By hand, 7a2b6cb9 does the same, and 52ec8ed2 applies it.
    [The guide's last case of a guess](../docs/guide/migrations.md#writes-made-under-the-older-schema) covers this, although it does not say that the two statements may be in different migrations.
12. **A late write loses because it shares a table with an earlier one.** With the check's schema, make two writes offline: update a visit, and insert a bed. Let each also insert a tick.
    Let an admin convert the beds' wards, and delete another visit in a second migration. The bed's write loses as `SchemaChanged`, and its content is in the conflicts. Without the ticks it applies.
    By hand, 7a2b6cb9 does the same, and 52ec8ed2 applies it. The likely cause is that the first write counts as made after the second migration, and a device's writes to one table keep their order.
    The guide says that only of a backfill, so the check was left as it is, and any run can fail like this. An app that adds to a log table in every transaction would meet it.
    This and finding 11 are fixed by [one rule](late-writes.md#a-write-meets-each-statement-alone).

### What changed in the check this time

Changes j to m, and p, allow more than before. [A second reading](#a-second-reading-of-changes-i-to-p) narrowed several of them.

| | the rule now | what the record must show |
| --- | --- | --- |
| i | `lost` and `rejected` mean that no part has applied. Such a write used to be allowed as `lost`, and is now allowed as `WriteIncomplete`. | The lost log had it, it has several parts, one has not applied, and the outbox keeps its content. |
| j | A member's copy of a circle need not be the source (limit A). | Beyond the store's source, she had read one device's writes to both audiences, or an applied insert or delete of a row that the circle references. |
| k | Finding 10. | The write was never saved, the outbox keeps its content, and a copy with the same id wrote to its audience. |
| l | A write that had lost may apply (limit A). P82 had that exception, and the check lacked it. | It lay beyond the store's source, and its author had not read its loss. |
| m | Finding 11. | Since its author last looked, one migration converted a value that it sets, and another deleted from that table. |
| n | (A mistake in the new story.) The directory's people are listed as invited until they join, and the story had looked only among the members. | |
| o | (A mistake in the new consumer.) A dropped column is absent from the batches that wait, and not NULL. | A migration of the run dropped that column. |
| p | An undo's later write may lose as `DependsOnLostWrite`. | An earlier write of the same call has lost in the store. |

Four new lies were all noticed in 9312: a whole write that is called incomplete, or rejected, and a batch of the feed that is repeated, or left out. No lie covers j to m, and no build with a rule broken on purpose was tried.

## A second reading of the tests that changed since

These were read, and not run.

| change | verdict |
| --- | --- |
| 22b5c714, the lab's cancelled adds | As strict: the log must have the same device's later removal of each user. It broke runs with two shards, which 092efe00 mends. |
| The import test that waits for a trim | Stricter about the trim. **Looser** at first, since no case revoked the founder. 04cc1f31 adds one. |
| 86f42071, the admin of `restores` calls for a sync | As strict. No check changed. It reshuffles that story, so seed 1110's passing proves little by itself. |
| `tabs.test.js` expects one download of the worker | As strict about the hand-over. A failed download now falls back on a copy in memory. |
| b02be0c3, `fanout/window.rs` under loss | Stricter about the link's use, and at 100 ms. **Looser** at 600 ms: a queue may last 2.6 s, where it was 2 s. The relay's page now says so. The older tests are unchanged. |
| The simulation's `may_end_in_doubt` (4a7f2e31) and `store_witnesses` | Each allows one more case, which is documented and which the checker verifies itself. |
| Its `restoring/verdict.rs` | Stricter. It still lets a `rejected` write have applied after two losses or on a relay that was copied back, which P157 does not. |
| `restored_outboxes.rs`, `restored_histories.rs`, `failed_circles.rs`, `large_rows.rs`, `deleted_rows.rs`, `roll.rs` | As strict, under the new rules. |
| The expected failures that became ordinary tests | Stricter, but for rows-15's. That now shows a schema which avoids the bug, so **no test shows the bug,** which remains. |
| `schema/confinement.rs` allows the drop again | As strict, with `fold/drops.rs`, which has the view of finding 7. |
| `access.rs` and `withheld_keys.rs` close an epoch by a leave | As strict. They no longer reach an epoch that a removal has left closed. |
| The mutant of a failed shortcut was replaced | **Looser:** the new one drops every shortcut, so no mutant covers the way back from one that fails. A regression test does. |
| cd1ada12, a withheld key until the device has read its departure | As strict: it takes the same user and circle. Its first form could never apply. |
| 78b3e25d, a write that has lost a claim may lose as `SchemaChanged` | As strict about the outcome, since the same predicate demands the loss. It allows one more name, and the guide was changed to match. |
| 6642157c, the oracle's rule for names that columns give up | As strict: it follows the reference, and verdicts must still equal the oracle's. The oracle has no rule for a view that reads both columns. |
| The promise check, from 048561fc to 7a2b6cb9 | Stricter, or following a documented rule. Its large store turns the new defaults off, as its README says. |
| The simulation's checkers, over the same commits | As the reading above found, and both loose points remain: a suspension passes for a revocation once consent has been set, and a withheld key excuses its whole audience for the rest of the run. Also **looser:** a hold in any audience excuses a rejection as `Unconfirmed` in any other. |

The list now has 158 promises, of which 73 have an exception: the same 69, and four of the eleven new ones. The aim of 25 is far off, since no fix removed a whole exception.
Those of P9, P23, P52 and P139 are narrower. Those of P14, P45, P62, P68, P102 and P144 are wider.

## A second reading of changes i to p

Each change was compared with the documented rule by a reader who had not written it.

| | verdict | now |
| --- | --- | --- |
| i, n | As strict as the rule. | Unchanged. |
| j | **Looser.** The store had to keep only what the restarting admin had read, although its source can be further. A row counts as referenced even if the circle has since stopped referencing it, or only a lost write did. | The store must keep what its source had read. The second point **remains**. |
| k | **Looser.** The rule is that another copy has used the write's number. Any write of that copy's excused every unsaved write to the audience. | A write that was logged under a new id, or lost unsent with its device, excuses nothing. The numbers are still not compared, so it **remains looser**. |
| l | **Looser.** It took the store's source for a circle's, which can be further. | A write must lose again if a member with a usable copy of the circle had read its loss, and reported before the restart. |
| m | As strict as the guide's wording. That does not say whether the two statements may be in different migrations, and the check assumes so. | Unchanged. Finding 11 is still a write that version 6 applied, and no run reports it now. |
| o | **Looser.** A column could be missing from a batch before anyone had asked to drop it. | The drop must have been asked for before the batch was read. It need not have applied. |
| p | **Looser.** The lost write could be one that only sets references, or one that had applied from another copy. | It must bring rows back, come earlier in the log, and not have applied. |

Four records were judged again, and no result changed. 9312 and 9331 hold. 9316 still fails P154, since its record has the mistake of change n. 9334 still fails by finding 12.
None of the four has a case of k, or of l in a circle, so those two repairs are untested. No new run was made, and no lie was added.

## The runs with files

Another person who wrote none of the product made these, with the release build. The machine's load was between 10 and 220.

| commit | seed | seconds, flags | writes in the log | result |
| --- | --- | --- | --- | --- |
| d97beadf | 9500 | 45 `--embedded` | 1,099 | **Failed:** changes q and r. |
| d97beadf | 9501 | 45 `--embedded --storm` | 713 | **Failed:** q and r. |
| d97beadf | 9502 | 45 | 982 | **Failed:** q, r and s. |
| d97beadf | 9503 | 45 `--storm` | 689 | **Failed:** q and r. |
| d97beadf | 9504 | 45 `--mirror` | 810 | **Failed:** q, r and s. |
| d97beadf | 9505 | 45 `--restore` | 1,070 | **Failed:** q and r. |
| d97beadf | 9506 | 45 `--behind` | 785 | **Failed:** q and r. |
| d97beadf | 9507 | 30 `--embedded` | 514 | **Failed:** P47 and P67. A paused relay was ended by `SIGHUP`, and restarted within what the record calls an outage. |
| 8588c060 | 9510 | 45 `--embedded` | 641 | Holds. |
| 8588c060 | 9511 | 45 `--embedded --storm` | 610 | **Failed:** finding 14 (P22, and through it P64). |
| 8588c060 | 9512 | 45 | 874 | **Failed:** finding 15 (the same two). |
| 8588c060 | 9513 | 45 `--storm` | 572 | Holds. |
| 8588c060 | 9514 | 45 `--mirror` | 682 | Holds. |
| 8588c060 | 9515 | 45 `--restore` | 682 | Holds. |
| 8588c060 | 9516 | 45 `--behind` | 912 | Holds. |
| 35e495a5 | 9520 | 45 `--embedded` | 634 | Holds. |
| 35e495a5 | 9521 | 45 `--embedded --storm` | 820 | Holds. |
| 35e495a5 | 9522 | 45 | 925 | **Failed:** finding 16. |
| 35e495a5 | 9523 | 45 `--storm` | 813 | Holds. |
| 35e495a5 | 9524 | 45 `--mirror` | 948 | Holds. |
| 35e495a5 | 9525 | 45 `--restore` | 860 | Holds. |
| 35e495a5 | 9526 | 45 `--behind` | 806 | Holds. |

In 9507 the shell that had started the check exited in that second. The likely cause is that Linux hangs up an orphaned process group which has a stopped member. Later runs were started with `setsid`.

At d97beadf all 77 comparisons of stored data held, and all 16 cases of known losses. `./run upgrade` found no violation in 6,416 writes on a cluster, of which 1,142 were pending at an update.
Of the 12 cases of links and hosting, one **failed**: Debian's etcd 3.4 reached its quota, and writes never resumed. That version does not report its quota, and the case does not set the limit that
[the guide](../docs/operating/cluster.md) then asks for. `/readyz` answered 200 meanwhile.

| | what changed in the check |
| --- | --- |
| q | (A mistake in the new story.) An outsider's `file get` of an empty file succeeds, since the reference states the size. Only that is allowed, and she must now lack the row too. Nobody else has read this change. |
| r | (Another.) A reader had to have a row before she had synced. She now syncs. |
| s | (Another.) Three threads wrote one schema file, and one read it empty. Each store has its own. |
| t | Change m is taken back, since finding 11 is fixed. The records of 9500 to 9506 were judged again, and only r's mistake showed. |

`--falsify` on 9507 noticed all 31 lies that had an occasion, with the three about files: a wrong one, a lost one, and one that an outsider gets. No build was broken on purpose.

The list now has 168 promises, of which 74 have an exception: the same 73, and P162. No fix removed a whole one.

13. **A device's queries can go back while it replays the store after a paper key's hold.** That breaks P31. It was found by reading [the feed's journal](change-feed.md), and no run of the check looks for it. Fixed by 35e495a5.
14. **The judge does not let a spanning restore lose to the retention.** In 9511 one was saved 11 s after its delete, with a retention of 8 s, and lost as `AlreadyResolved`. The guides allow that. The judge does only for a write to one audience.
15. **Nor does it let a restore lose with its device's earlier write.** In 9512 a device inserted the deleted parent again, and then restored a circle's rows. The insert lost, and the restore lost as `DependsOnLostWrite`, as the guide to conflicts says.
    Both look like gaps in the judge. It was left as it is, since a wider excuse needs a second reader. So a run can fail like this again.
16. **An undo brought back a row that the model did not.** In 9522 devices showed the visit `k23` after the undo at 682, and the model had it in the conflicts as `RowDeleted`. That one row is reported under 15 promises.
    [The next section](#findings-14-to-16) follows up all three.

All 77 comparisons of stored data held at 8588c060 and 35e495a5. At 35e495a5, 16 of 16 cases of known losses held.

## Findings 14 to 16

Someone who had written neither the product nor the check compared their rules for undos and restores. The three records were gone, so each case was rebuilt as a scene of `--scenes`, with real devices.

**16 is very likely a fault of the judge. Without 9522's record that cannot be proved.** The log says how many deleted rows an undo names, and not which. The recorder lists the device's deleted rows before and after the call.
If a follower reads in between that the delete is forgotten, all of them leave the list, with those that the undo passed over. The judge then took the first group of the right size, or else all.

In the scene a patient is deleted with a visit and a trolley's reference. The patient is inserted again, and the trolley is deleted. So the undo names one row, the visit.
The judge saw two rows and one reference leave the list, and chose the reference. The model then had a `RowDeleted` conflict and no visit, and any later update of the visit becomes `RowDeleted` too. The devices were right.
That is 9522's symptom, and that seed has a retention of 10 s. It did not recur in three runs of the seed. With pauses around the call, the same race arose under the random load in three runs of three.

The first suspect was 99f693cb, which had just changed undo. It changes what `left` counts, and no row that an undo names or brings back.
Product and model agreed in the scenes of a row that is set aside and then deleted, rows that arrive after the delete, a row that is deleted twice, and a reference that outlasts the retention. Migrations and moves were only read, and met in the random runs.

**14 and 15 were gaps in the judge,** which was also too loose. It let these writes lose whenever anything that they touched had changed. In 9600 it accepted the scene of 14 only because another restore had lost in the same circle.
The exact rule then found a fault in the product:

17. **A restore or an undo lost with an update that had no bearing on it. Fixed.** Update a row offline, in a write that will lose. Then restore rows whose kept parent that is, or undo a delete that had once taken its key.
    That lost as `DependsOnLostWrite`, although the row's being there was not the lost write's doing, which breaks P22. No data was lost, since the call could be repeated.
    Both depended on every undecided write that had changed a row which they passed over. Where only the row's presence matters, they now depend only on a write that inserted it.
    A first fix asked the earlier write's draft what it inserts. By reading, that would miss a pending undo's rows once a migration has changed their keys. The second asks what the write did when it was last shown. No test has that migration.

### The runs

All used the release build, at a load of between 10 and 155. "More undos" is a copy of the recorder that makes about ten times as many. "Pauses" also waits up to 0.7 s before each call and 1.5 s after it. Neither is committed.
Every record that the old judge saw was judged again by the new one, and holds unless the table says otherwise.

| product | judge | seed | seconds, flags | writes in the log | result |
| --- | --- | --- | --- | --- | --- |
| be17713d | old | 9522, three times | 45 | 982, 1,003, 920 | Holds. |
| be17713d | old | 9522, three times | 60 `--embedded`, more undos | 1,241, 1,298, 1,102 | Holds. |
| be17713d | old | 9600 | `--scenes` | 71 | **Failed:** 16's symptom, and 15 for a restore and for an undo. |
| be17713d | new | 9601 | `--scenes` | 78 | **Failed:** finding 17, in a scene added for it. One lie went unnoticed (change x). |
| be17713d | old | 9610, 9611 | 60 `--embedded --storm`, more undos | 932, 983 | Holds. |
| be17713d | old | 9612 | the same | 790 | Held. **Fails** with the new judge: finding 17, under the random load. |
| be17713d | old | 9522, three times | 90 `--embedded`, pauses | 1,208, 1,014, 1,165 | **Failed,** all three: the judge misnamed an undo's rows (P10, P21, P22, P122). |
| the first fix | new | 9602 | `--scenes` | 79 | Holds. |
| f0ad72b6 | new | 9603 | `--scenes` | 79 | Holds. |
| f0ad72b6 | new | 9511 | 45 `--embedded --storm` | 695 | Holds. |
| f0ad72b6 | new | 9512 | 45 | 1,035 | Holds. |
| f0ad72b6 | new | 9522 | 45 | 840 | Holds. |
| f0ad72b6 | new | 9613 | 45 `--embedded`, pauses | 555 | Holds. |

The new judge at first stopped in the third record with pauses. It took a move that had been rejected long before for undecided, and so could not rule out one reference. It now reads rejections from the views.

### What changed in the check for these

[A second reader](review-of-format-7s-checkers.md#changes-from-b9d91473-to-a7d4493c) has judged these changes.

| | the rule now |
| --- | --- |
| u | The rows that left the list count only if the call's writes account for all of them. Otherwise a write that applied names the only rows that it can have named. If several sets fit, the model stops and the run fails. For a write that lost or is undecided the judge still guesses. |
| v | Each part that loses as `AlreadyResolved` needs its own reason. Either the model has what it names as resolved, or it names deleted rows that were older than the retention when it was saved. Where the record has those rows, they must not be a circle's lasting references, and no device may list them afterwards. |
| w | A restore or an undo loses as `DependsOnLostWrite` only with an earlier write of its device, whose verdict it is not known to have read and which did not apply. A plain one must have inserted a row that the losing part uses or passes over, or changed one that it would update, delete or reference by `SET NULL`. **Still loose:** any such restore, undo or move will do, as will a short loss window. This replaces change p, and unlike that it does not ask what the earlier write of the same undo had. |
| x | The lie about a lost local row needs a boss who has written one, and `--scenes` has none. |

Nine new lies cover u to w. All were noticed in 9603, with the 17 others that had an occasion there. So were all 35 that had one in 9511.

## The runs at a7d4493c

Someone who wrote neither the product nor the check made these, with the release build, at a load of between 35 and 80. Each seed ran once.

| seed | seconds, flags | writes in the log | parts trimmed | result |
| --- | --- | --- | --- | --- |
| 9700 | 45 `--embedded` | 1,138 | 3 | Holds. |
| 9701 | 45 `--embedded --storm` | 668 | 422 | Holds. |
| 9702 | 45 | 780 | 337 | Holds. |
| 9703 | 45 `--storm` | 655 | 329 | Holds. |
| 9704 | 45 `--mirror` | 783 | 0 | Holds. |
| 9705 | 45 `--restore` | 798 | 0 | Holds. |
| 9706 | 45 `--trimmed` | 827 | 0 | Holds, but its record shows no trim. |
| 9707 | 45 `--trimmed` | 1,093 | 738 | Holds. It was added because 9706 had trimmed nothing. |

All 77 comparisons of stored data held. Of the 16 cases of known losses, 15 held at once. `browser-storage-cleared` **failed** to start, and again when it was run to see why: the copy of the SDKs that it ran in lacked `sdk/conformance`.
With that folder it held. The cases' Python and TypeScript SDKs came from a checkout of da9a3df4, so only their relays and command line were of this commit.

No run used `--sdk`, `--scenes`, `--reset` or `--falsify`. The list now has 172 promises, of which 76 have an exception: the same 74, P169 and P170. That of P81 is wider. The check exercises none of the four new ones.

## The runs at 4fe17fbe

These followed the fixes of seeds-17 and seeds-18. Someone who wrote neither the product nor the check made them, with the release build, at a load of between 25 and 90.

| seed | seconds, flags | writes in the log | parts trimmed | result |
| --- | --- | --- | --- | --- |
| 9800 | 45 `--embedded` | 837 | 555 | Holds. |
| 9801 | 45 `--embedded --storm --falsify` | 682 | 189 | Holds, with P45's exception. All 33 lies that had an occasion were noticed. |
| 9802 | 45 | none | | **Failed** to start. |
| 9803 | 45 `--storm` | none | | **Failed** to start. |
| 9804 | 45 `--mirror` | 984 | 0 | Holds. |
| 9805 | 45 `--restore` | 1,031 | 0 | Holds. |
| 9806 | 45 `--behind` | 1,034 | 0 | Holds, with P45's exception. |
| 9807 | `--scenes` | 78 | 0 | Holds. |
| 9802, again | 45 | 884 | 0 | Holds, with the exceptions of P26 (the orphan rule) and P45. |
| 9803, again | 45 `--storm` | 680 | 9 | Holds. |

The two failures were a mistake in the set-up, and came before any load or fault. The check was given a copy of `circlestore-node` outside `.tools`, and each PostgreSQL node logged `No module named patroni`.
The same seeds then ran once with the installed program.

All 77 comparisons of stored data held, and all 16 cases of known losses. The cases' Python and TypeScript SDKs were built at a7d4493c, so only their relays and command line had the two fixes.

No run used `--sdk`, `--trimmed` or `--reset`. The list now has 173 promises, of which the same 76 have an exception. That of P102 is wider. The check does not judge the new P173.
Staging that by hand found [two faults](bugs/seeds-17-a-value-lands-in-another-migrations-column.md).

## The runs at 3a2d42f9

These followed the fix of [lost-migration-1](bugs/lost-migration-1-the-word-drop-costs-a-circles-copy.md). Someone who wrote neither the product nor the check made them, four at a time. Each seed ran once.

| seed | seconds, flags | writes in the log | parts trimmed | result |
| --- | --- | --- | --- | --- |
| 9900 | 45 `--embedded` | 1,007 | 1 | Holds, with P45's exception. |
| 9901 | 45 `--embedded --storm` | 749 | 1 | Holds, with P45's exception. |
| 9902 | 45 | 1,080 | 0 | Holds. |
| 9903 | 45 `--storm` | 720 | 117 | Holds, with P45's exception. |
| 9904 | 45 `--mirror` | 877 | 537 | Holds, with P45's exception. |
| 9905 | 45 `--restore` | 838 | 0 | Holds. |
| 9906 | 45 `--behind` | 1,019 | 0 | Holds, with P45's exception. |
| 9907 | 45 `--behind --storm` | 639 | 0 | Holds. |

Each run's example of that exception is a write that ended `unknown`, as `DeviceCopied`. All 77 comparisons of stored data held.

No run used `--sdk`, `--scenes`, `--trimmed`, `--reset` or `--falsify`, and the cases of known losses were not repeated. `circlestore-node` was built before the fix.

The fix itself was only read, since no run aims at it. It keeps the test for a lost column or table of a circle, and gives up only the search for `drop`. A lost drop of a table or a column, or a rewrite, still costs the copy by `is_tied_after`.
A lost drop of a trigger or a view no longer does. That is safe, since neither gives a number to a table or a column, and no trigger runs in the fold.

No exception had named that bug, so the list is unchanged: 173 promises, of which 76 have one.
