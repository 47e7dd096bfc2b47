# The promise check on format 7

Format 7 changed how deletes are undone, how late writes are converted, the order of sending, and what happens after a restore. Someone who wrote none of that brought
[the promise check](../deploy/promise-check/README.md) and [the list of promises](../docs/internals/promises.md) up to date, and ran it on new seeds. This page has every run.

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
Nobody but their author has read these changes yet.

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
