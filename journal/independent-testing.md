# Independent testing of format 8

Each tester was a model with no part in the code. It had the brief, the promises and the list of known bugs, and showed each find on the real programs.
The counts are here so that it shows whether they fall.

| code | part | new bugs | of rank 1 | caused by a fix | ids |
| --- | --- | --- | --- | --- | --- |
| 81ace2fc | the core, with a record of clients under faults | 6 | 3 | | history |
| 81ace2fc | clients and connectors | 19 | 10 | | bindings |
| 81ace2fc | the operator's tools | 13 | 6 | | operator |
| 63ed160d | the fixes to keys and files | 8 | 6 | 6 | retest |
| c7d20cb9 | the fixes to resuming and the SDKs | 11 | 8 | 4 | recheck |
| b065cddf | the fixes to rows, servers and connectors | 8 | 5 | 6 | relook |
| ddc8706e | the core, with a record of clients under faults | 23 | 18 | not counted | verdicts |
| ddc8706e | clients and connectors | 22 | 12 | not counted | frontends |
| ddc8706e | the operator's tools | 12 | 7 | not counted | manual |
| d7408857 | the fixes to keys, copies and connectors | 10 | 5 | 5 | mended |
| a386bceb | the fixes to rows | 5 | not ranked | at least 1 | passed |
| a386bceb | recoveries | 6 | not ranked | not counted | returned |
| 4a58309b | the core, its newest fixes, and a record of clients on a cluster under faults | 11 | 8 | 3 | core |
| 4a58309b | clients and connectors | 11 | 8 | not counted | adapters |
| 4a58309b | the operator's tools | 8 | at least 3 | not counted | procedures |
| 4a58309b and later | the promise check | 5 | 0 | 3 | checks |
| 1482fd0d | the fixes to keys and the drivers | 9 | not ranked | 5 | afresh |
| 532c1837 | the fixes to rows | 5 | 3 | 5 | replaced |

Rank 1 is a loss of confirmed data, a wrong answer or a leak. The record of clients had 8,100 applied items and 41,000 reads on one relay. Its checker judged 17 promises, and found none broken.
A later record had 19,123 entries in four runs on a cluster, with 98 faults of servers and 285 of devices. No saved write was lost, and its checker caught all of 8 planted lies.

**The counts are not falling.** Each attack on a batch of fixes has found faults that those fixes caused.

**Not attacked yet:** the fixes of the afresh, replaced and checks finds, of core-5 to core-11 and of procedures-6 to procedures-8. Nor were React Native or Swift. Nor were the fixes of the returned finds, of procedures-1 to procedures-5 and of decay-1.

**Changed tests.** The three later testers also read every change to an existing test or checker up to their commits. A fourth reader covered the rest, to 3bd16a22, and the tightenings that had followed.
Two more were then mended as that reader proposed. [A later review](review-of-changed-tests.md) covers what changed after ddc8706e, and says what is still looser. That reader's own changes to checkers have had no second reader.

The full-disk test was wrong: it took for granted that the disk fills at a copy's record, and not at its closing mark. It now tries 40 sizes of ballast.
A fifth reader checked that, and had the case of a bare import added.

The test of two admins' first directory runs was wrong too. In a rare order its nurse needs a pass, as the guide says. It now uses that, and checks who gets one.

**A gap in the evidence.** Each bug's script failed at 81ace2fc. Most of the project's new tests were not run against that code.

**A change of promise.** P12 said that a late write goes through a migration as if just before it or just after. In known-16 both orders would be worse for the nurse than what happens.
P12 now states the guide's rule. That is no fix, and its script still fails.

**What the fixes cost.** `./run bench --set bench.visible_writes=900`, at 81ace2fc and 60cfc9a0 in turn, on an idle machine with 32 cores. These are medians of three runs, with their ranges.

| | 81ace2fc | 60cfc9a0 |
| --- | --- | --- |
| a local commit, ms | 0.38 (0.37 to 0.48) | 0.36 (0.35 to 0.36) |
| a commit until it is visible in the store, ms | 2.42 (2.37 to 2.91) | 2.58 (2.40 to 2.65) |
| the same in a circle, ms | 2.65 (2.54 to 3.14) | 2.88 (2.67 to 2.94) |
| the same in a circle, p99, ms | 4.75 (3.99 to 5.24) | 5.24 (5.21 to 6.17) |
| writes applied a second | 12,943 (11,388 to 14,254) | **7,205** (6,470 to 7,626) |
| a device's peak, MB | 38.6 (38.6 to 38.7) | 42.2 (41.3 to 43.3) |
| the relay's peak, MB | 77.9 (77.8 to 78.4) | 82.2 (82.1 to 82.9) |

So a device that catches up applies 44% fewer writes a second. The cause was not traced. At 61ec1863 the same comparison gave 10,493 and 10,360.
Single runs on a busy machine gave a386bceb 7,992 and 60cfc9a0 8,263, so it probably lies between 61ec1863 and a386bceb.

## Format 9

Two testers, both models, attacked each redesign around the time that it landed. One used the real programs. The other wrote the generated checks of [row identity](checking-row-identity.md).

| part | tried | finds | fixed | open |
| --- | --- | --- | --- | --- |
| departures and senior paper keys | 27 histories | 4 | 4 | |
| page checksums | 83 damaged files, 3 uses of another SQLite | 4 | 3 | known-41, in part |
| rowid ranges | 28 inserts, compared with plain SQLite | 1 | 0 | in the limits |
| retries, and the directory's marks | 10 histories | 1 | 0 | an exception to P232 |
| `--set-aside` | 39 migrations | 1 | 1 | |
| the return of circles' rows, and forgetting | 8 histories | 0 | | |
| row identity | generated histories | 4 | 4 | |

**New code caused most of them.** All four finds in keys were leaks that format 8 did not have. The worst let a thief's own paper key become senior at once, so that revoking his phone spared it.
Three of the four were in `reinstate`, which the simulation's main story never calls. Two more finds called a sound folder damaged, and one of those came from the fix of another find.

**Not attacked:** kills during a reinstatement, a notice that runs out, a custodian's part in either, and all of this on a cluster. Nor were the changes to the drivers, the PostgreSQL copy, backups and mirrors.

**Changed tests.** The first tester read the removed and altered lines of about 150 files of tests, checkers and CI scripts. The rewritten models of rows were read only where they replace older checks.
A full relay's test no longer bounded connections that make no request, and a new test does. These are still looser than they were:

- Three counts of conflicts ignore `MissedCopy`.
- `retired_keys` accepts a write that is not confirmed in place in each of its cases. `changed_columns` measures a circle's checkpoint only with keys from `uuid7()`, and the form of its blocks only in format 8.
- The simulation excuses a revoked device's keys with no time limit if the revocation ended a paper key, or left a circle with no member. It does not compare a circle's conflicts on a device whose undo of them is undecided.
- It accepts the error `Suspended` in any story in which a paper key has been senior.
- The promise check lets a retry leave out a value that a later write has set, and does not require that.
- `./run test` no longer runs the profile that is shipped for native programs.

**Arguments that no design avoids a bug.** Those of [a lost log](what-a-lost-log-must-cost.md#what-no-design-avoids) hold. The one on verdicts covers only a write that no reporting device had read.
So does the one that a lost write shares its files, since its audience can decrypt it anyway.
The others show a choice between costs, and their bugs stay listed. A spanning write could stay whole if outsiders kept its sealed parts, and `SELECT *` could fail by name on a table that has lost a column.

## The last losses, and the work on speed

One tester, a model that wrote none of the product, attacked these on the real programs. Most were tried on their branches, before they were merged.

| part | tried | finds | open |
| --- | --- | --- | --- |
| senior paper keys | 2 histories | 1: one admin could revoke another whom two had appointed | |
| migrations that give a parent's key to another row | 28 migrations | 2, both rebuilds: notes joined another patient | |
| checksums in the write-ahead log, and converting old folders | 6 runs with kills and size limits, 150 damaged logs | 1: a log that was cut inside its header | an emptied log, in P72 |
| rowid ranges | 10 inserts | 0 | |
| taking a replacement code back | 24 histories | 0 | |
| retiring | 21 generated histories, 25 scenes | 1 loss, 1 leak, 2 wrong answers, 2 smaller | after a lost log, if no survivor has the file or read the retirement |
| shared messages, and the scheduler | 3 runs with 12 to 72 followers whose sockets were searched for later writes; 90 devices that return at once | 0 | |
| the faster fold and loader | 6 generated schemas, with kills and size limits | 0 | |
| folding while a circle loads | 10 histories | 0 | |

**Retiring had the worst finds.** A relay that lost its log, together with the one device that had an archive, lost rows that the backup and every phone had had. And a later member could read a dropped column from an archive.
Generated histories found neither. Both came from asking what else now holds the only copy, and what else must erase.

**The promise check,** always with `--strict`:

| code | servers | writes | faults of servers, of devices | result |
| --- | --- | --- | --- | --- |
| bf281660 | cluster | 2,278 | 20, 272 | P45's exception arose for one write. P153 failed by the check's own answer, which was older than senior keys. |
| 64c7d378, `--storm` | embedded | 882 | 6, 140 | P22 failed by the model, which took a row for its return by a move. The mended model finds nothing. |
| retiring's branch | embedded | 486 | 4, 94 | Nothing was broken. |
| placement's branch, `--redirects` | six relays | 899 | 14, 193 | P45's exception arose for one write. At least 33 connections were sent to another relay. |
| 181cac41 with the scheduler, the fold, the loader and folding during loads, `--storm` | cluster | 650 | 16, 187 | P45's exception arose 14 times, for copied devices. Nothing else was broken. |
| 70ff7e68, `--storm` | cluster | 1,167 | 10, 204 | Nothing was broken. |

The check has about 50 devices, so its `--storm` is one of migrations and churn, and overloads no relay.

**A test that passed by chance.** The random story of replacements required that some user had returned. Its devices have random keys: four runs of the same six seeds counted 2, 2, 1 and 2, and one in the test command none.
A second story now stages a return, and requires it. Its reviewer asked for other people's changes in between, and for a store with a threshold of consent, and it has both.

**Not attacked:** a circle of over 512 members, zones, redirects over TLS or in a browser, and the slower heartbeats. Nor were retiring's feed, SDK calls and wrong clocks, the Python guard, the PostgreSQL copy, or the fixes to `voided restore`, to undos after a reset and to what a revoked device keeps.

**Weakened promises.** Format 9 had added exceptions to seven. Those to P9, P48, P52, P56 and P111 follow from erasing deleted rows on time, keeping keys until proof, and senior keys. P20 is whole again, and P60's is narrower.
One is a bug, and is open: only the relay stops an admin from reinstating a device in a circle that has gone on. A new exception to P132 was proposed and refused, since it would have erased a write's last copy on a guess.

**Seed 2136.** A disk's snapshot was taken during a recovery, so it held that recovery's reports. It was put back unnoticed, under the same number of stops, and the relay believed a report that its device had long outgrown.
An old `restart --from` then named rows that no device had. Nothing was erased, but no restart could end that.
A relay cannot tell that from an ordinary restart. So where the log alone will not do, it now takes the store's source only on a report that it has heard itself. The source must connect to publish anyway, so this costs only a second `restart`.

**Changed tests.** The changes of 22cd8443, dbb7db92 and bf281660 are as strict. The last runs its test on a quiet disk, and changes neither the test nor its deadline.
The scheduler's lowest rank is now served once in 16 turns, where its test had required 4. The simulation's thief may also find the author's own content of a write that lost with a move.

## Hand-overs, retiring, older apps and long work

One tester, a model that wrote none of the product, attacked each of these on the real programs before it was merged. The scenes were written from the plans before the code existed, and the authors could run them. Further ones came from reading the diffs.

| part | tried | finds | open |
| --- | --- | --- | --- |
| hand-overs | about 80 scenes | 3 wrong answers: an accepted upsert and an accepted delete overrode later writes, and so did a value that had been changed back. 2 ways in which work reached no manager: a suspension, and her new phone. 1 conflict that needs a flag to be restored. | the value that was changed back, in P249; the flag |
| retiring | 3 random histories, about 50 scenes | 3 losses, 1 leak, 1 stall, 2 smaller | known-47; the stall |
| older apps | 22 random histories, about 20 scenes | 1 wrong answer, 1 loss of a local row, 1 device that stopped for good | |
| migrations in a staging copy | 10 scenes, 6 of them compared with a device that migrates in place | 0 | |
| folding while a circle loads, and purges in steps | 19 random histories, 3 scenes | 0 | |
| staff ids | 16 scenes | 1 leak: ", RN" and "Dr" passed for a given name | names that differ only in their last word, in P211 |
| a deleted write-ahead log | 8 scenes | 0 | |
| the relay's backlog, and openings after a revocation | 720 queued writes of 24 devices; 2 histories of 20 circles | 0 | |
| a circle that crosses 512 members | 12 crossings, with 18 followers | 0 | |
| six relays in three zones, over TLS | 2 runs: 2,156 writes, 12 faults of up to 4 relays | 0 | |
| the staged loader | 8 histories with kills and full disks | 0 | |

**Retiring again had the worst.** It took the rule for loading a checkpoint, which needs no vouch where there is one keeper, in place of the rule for trimming. So one machine checked its own archive, and held the only copy beside the relay's.
The earlier attempt at retiring had lost rows in the same way, and had leaked a dropped column too. Neither find had become a test that outlived its branch.

**A default made the bug that the feature was to end.** A migration with no number gave an older app the new unit, which it stored unconverted. Tools write no number, so a store that has numbers now refuses such a migration.

**Two kills in a row** lost a local row, in 2 of 20 histories. An older app's transaction commits in two databases. The next transaction forgot what the first had yet to forward, before its own forwarding had committed.

**What the stories did not find.** Of the 17 finds in the new features, random histories gave that one, and the promise check gave the stall. The rest came from single scenes.

**Where the features meet,** 15 scenes ran once all were merged, or on their branches. They gave one more find, which is open: an older app's query of archives gets the newest unit. The stall of `retire` is open too.

**A lead that was not confirmed.** With a retention of half a second, every sync was said to log a forgetting for each circle. Four circles with deleted rows came to rest after the second round, and logged nothing in ten more.

**The promise check,** always with `--strict`:

| code | servers | writes | faults of servers, of devices | result |
| --- | --- | --- | --- | --- |
| 916be4e3, `--redirects` | six relays | 1,649 | 16, 285 | The exceptions for copied devices arose: P14's twice, and P45's three times. |
| 916be4e3, `--redirects --storm` | six relays in three zones | 790 | 9, 155 | The model took a row for its return by a move, in a late delete. The mended model finds nothing. |
| 916be4e3, `--trimmed` | embedded | 1,021 | 5, 139 | P26's exception, the orphan rule, arose once. |
| the branches of hand-overs, retiring and older apps, a run each | embedded | 281 to 372 | 3 to 5, 59 to 92 | Each one's new story held, and the three new lies about archives were noticed. An earlier run found that `retire` stalls on an offer whose file is missing. |
| 343c558b, with older apps and long work | cluster | 875 | 9, 125 | P45's exception arose once. |

**Changed tests.** Four are looser, each with a reason that holds. The simulation lets a device keep a left circle's key until it has read its revocation. It writes off a store whose first key nobody has, if somebody has lied. A relay that is out of touch keeps a resting device for up to 40 s. A circle may read the files of a write that was handed over to it.

**Arguments that no design avoids a bug.** Those for known-5 and known-46 hold: the two histories leave the same bytes. That for known-42 does not, since it names a design that would end it.

**Not attacked:** any of this in a browser or through an SDK, the PostgreSQL copy of retired rows, and dishonest devices or relays. Nor were the changes for 600,000 devices at a size at which they act, the slower heartbeats, or the fix of seed 2136.

## Sign-in, and the last fixes

One tester, a model that wrote none of the product, attacked sign-in on the real programs before it was merged, and the fixes as they were. Its provider was a mock that signs any claims.

| part | tried | finds | open |
| --- | --- | --- | --- |
| sign-in | 28 scenes, one of them with 34 bad tokens and staff ids | 1 leak, and 2 ways to undo its first fix. 1 device that could never sign in again. 4 smaller. | |
| numbering a migration that states no number | 2 scenes | 1 wrong answer, which the fix had caused | |
| staff ids, older apps, changed-back values | the 149 earlier scenes, before and after | 0 new | an acceptance's conflict that needs a flag |
| archives in the log (known-47) | 15 scenes | 0 | |
| a full checkpoint after retiring | a quiet store for four minutes, with a retention of 1 s | 0: its log came to rest | |
| scrubbing by zeroing | 7 purges and 4 dropped columns, with kills; about 80 attempts on `sqlite_dbpage` | 0. A query of archives can read the pages of its own scratch database. | |
| references with few values | 7 scenes | The founder's query plan differed from every other device's. Its author had just found that too. | |

**The leak was between two features.** The directory doubts a staff id that comes with another name, and gives its user nothing more. But her unused invite stayed good, and the service gave it to whoever logged in with that id.
The newcomer became her, and read a circle that no file listed him in. Without sign-in only she had had that code. The service now withholds such invites. At first an older run's output, or a dry run's, released them again.

**A guard against replays locked honest devices out.** A device that had been sent an invite and had not used it, because the answer was lost or her other device was quicker, was refused for good, even with a new token.

**A fix made a wrong answer.** To let tools migrate a numbered store, any migration that stated no *higher* number got the next. So a file that was run twice converted its column twice, where it had been refused. Its test had been replaced along with the rule.
Now only a migration that states no number gets one. The mistake was on the main branch for 19 minutes.

**Arguments that no design avoids a bug.** Three hold: for an archive that is older than the retention and than every backup, for a dropped column in an older app, and for one in an open hand-over.
That for known-42 holds for its own history, once it rests on P131 in place of P81. It does not cover the simpler history that the bug's script stages, so the bug stays open. So does the deleted row in an older app.

**Changed tests.** Running the simulation's sweeps on several threads, and keeping some suites' files in memory, makes none looser. The test of staff ids is stricter.
The story of shared files is looser in one case, rightly: whoever has failed to share a file may list it as `unshared`, with none of its bytes, as P165 requires. That of late writes now follows a value through a swap of columns, and still allows one result for each order.
The simulation lets a copy's documented wait of 20 s pass before its last checks, and its model requires more references to return with an undo. The relay's test device sends a write again after `Busy`, as a real one does.

**The promise check,** always with `--strict`:

| code | servers | writes | faults of servers, of devices | result |
| --- | --- | --- | --- | --- |
| 9d8351e6 | cluster | 1,869 | 18, 259 | Nothing was broken. |
| sign-in's branch | embedded | 799 | 4, 70 | Nothing was broken. The story of sign-in held in 11 stores. |
| a8d1b720, `--storm --redirects` | six relays in three zones | 1,416 | 18, 301 | P45's exception arose 14 times, for copied devices. |
| 12a915b4, `--mirror` | embedded | 507 | 5, 103 | P45's exception arose once, as `NoVerdict`. P154 failed by the check's own mistake: it took a new field of the directory's output for a change. |
| 12a915b4, `--trimmed` | embedded | 1,025 | 5, 137 | Nothing was broken. |
| 12a915b4 | cluster | 1,782 | 15, 206 | **P246 was broken,** and P248's step failed with it. P45's exception arose 19 times. |
| the first fix of that | embedded | 751 | 4, 106 | Nothing was broken. |

**A sync succeeded without its hand-over (known-58).** All nine servers were killed, and the relays came back before PostgreSQL had a primary. A revoked device then connected, and was told to hand over later.
It paused for a minute at that answer, and its sync did not wait. So the sync succeeded with nothing `pending`, and no manager had the writes. Her outbox kept them, and said that the hand-over was `pending`.
A suspended store gives the same answer, which is how the tests stage it. Such a sync now fails as `RelayUnreachable`. That caused no needless failure in the 75 earlier scenes of hand-overs, or in 27 new runs.
The first fix missed a revoked device that only follows: it stopped without a word, and never tried again. It now reports the same error. It does not try again by itself.

**Not attacked:** sign-in through an SDK, in a browser or over TLS, and with a dishonest service. Nor were the changes for 600,000 devices at a size at which they act.
