# Review of the checkers that format 7 changed

A test that is replaced must be as strict as before, and someone who did not write the change checks that. This page is that check for the redesigns since 52ec8ed2:
[format 7](format-7.md), [late writes](late-writes.md), [undoing](undoing.md), [lanes](lanes.md) and [resuming](resume.md).

**Every verdict is by reading, unless its row says that something was run.** The review read the diffs of the checkers and fault tests, and compared the names of all Rust tests
before and after. No mutant, lab workload, fault trial or promise check was run. The diffs of the rows' fold tests and of most attack tests were judged only by those names.

| verdict | meaning |
| --- | --- |
| a | It follows from a documented rule, and is as strict as that rule allows. |
| b | It is looser than it need be. |
| c | It hides a fault, or weakens a promise. |

## The simulation

| change | verdict | why |
| --- | --- | --- |
| `check/outbox.rs`: a logged write may end `unknown` on a copy (seeds 73, 85) | b, narrowed | The rule is documented, and replaces an `applied` that nothing had checked. But any checkpoint excused any item, even a roster change. Now it must be a write, the checkpoint must be of its audience, and that audience must have another write of the device's. That write is not yet required to be a *copy's*. |
| `check/outbox.rs`: a cancelled add may be `Superseded`, list `cancelled`, or apply unsent | a | Each needs a removal of the same device that names the user. |
| `check/outbox.rs`: new keys are checked for the users that the entry adds | a | A cancelled user gets no key. |
| `check/lanes.rs`: the order of the lanes | a | It matches the guide's table, and is worked out from the outbox alone. |
| `check/lanes.rs`: an urgent item is sent first | b, narrowed | Any refusal for a budget switched this off, even one for writes, which is a case that lanes are for. Now only closing wraps do. Any change of the store's roster still does, and a write that goes in pieces is not seen to pass. |
| `check/lanes.rs`: writes and changes that do not concern each other may swap | b | The guide allows that only while one lane is held up, and the old checker wanted a budget as the cause. Nothing checks it now. |
| `check/lanes.rs`: no add follows its device's later removal | a, mended | It compared the item numbers of two phones, and seed 119 failed falsely. The removal must now also be later in the log than what the add's device had read. |
| `migrating/judge.rs`: `SchemaChanged` after an amount has moved (seed 271) | b, narrowed | The rule is in the design. But any write to that table was excused by a rival's change to any of its rows or parents. Now it must set the amount, and the rival must have changed that row. |
| `deceit.rs`: a `Forget` lets the victim see through skipped positions (seed 102) | a | The relay does lie. The victim must say `RelayTampered`, and its row is still checked. |
| `check/rewrites.rs`, `expected.rs`: the oracle converts no late write | a | Readers no longer do. The story `converting` compares with plain SQLite instead. |
| The same: which changes a conflict keeps, and which inserts cannot merge | b | The oracle takes both from what the writer has declared. Only `converting` checks them independently, and none of its writes spans audiences. |
| `check/permissions.rs`, `versions.rs`, `log.rs`: undos, and new parents | a | Each is a documented rule. |
| `actions/undoing.rs`: a row that is no longer listed is not expected back | b | After a first undo it believes the device's list, so a row that is wrongly dropped from that goes unseen. The promise check does compare the list with its model. |
| `coverage.rs`: "spanning write from before a rewrite: applied" is gone | b | Nothing requires that a converted spanning write ever applies. Nothing requires a cancelled add either. |
| Rollouts, their two mutants and four kinds of coverage are gone | b | Old programs are not served. But every stored log is raised once, and no seed has a raise now. The fixtures test it without faults. |
| The story of restores, its six mutants and twelve kinds of coverage are gone | c, mended | The new story was in no test, so its failing seeds failed nothing. It now runs on every third seed, with twelve kinds of coverage and eight mutants. The design has 21 variants. |
| `regressions/returns.rs`: a backup shows an old removal as `unknown`, where it used to send it | c, documented | Two tests were turned round. The person stays in until someone removes her again. [The cause](lanes.md#what-was-deleted) is real, but this is a loss against 52ec8ed2. |
| `regressions/stalls.rs`, `rights.rs`, `purges.rs`: the order of removals | a | They expect the lanes' order, or wait so as to get the old one. |
| fresh-6's seed became a staged scene; fresh-5's test no longer expects a panic | a | Both are stricter. |
| `seeds_that_once_failed_hold` | b | New actions have changed what every seed draws, so its two seeds have probably left their paths. They should be staged. |
| Mutants: 21 are added, and others point at moved code | not judged | Nobody has run the four for undos. |

## The other checkers and fault tests

| change | verdict | why |
| --- | --- | --- |
| The lab's `may_pass` | b | A removal may pass anything, as the guide says. But a change of the store's roster may pass any write, which the guide forbids for rights and settings. Unrelated items may swap with no lane held up, and nothing requires a removal to go first. |
| `promise-check/model.py`, `judge.py`: undos, retries and conflicts | a | It models the deleted rows, and compares each device's list with them. Digests are compared at more stages. |
| `loss.py`: order and verdicts are required only within the cut | a | Limit A. Within the cut it is stricter. |
| `loss.py`: half of a spanning write is excused | c, mended | It also excuses a write to two circles, which limit B did not name. It does now. |
| `loss.py`: an add may end `Superseded` | b | Its comment says that the lost log lacked the add, and the code does not check that. |
| `trial/devices/restore.py` starts in the newest format | mended | Its judge still wanted a raise, and so could only fail. That one expectation is gone. The trial has not been run since restarts were replaced. |
| `trial`, `trimming.rs`: `--expect link`, `--unverified` | a | New defaults. No assertion has changed. |
| `compatibility/fleet`: no save is timed while the relays are upgraded | a | The guide now says that no store is served then. That is a weaker promise (P79), which the design chose. Every write is still checked. |
| `compatibility/reader`: old sessions are parsed with the messages of their time | a | The wire is not stored data. |
| `cluster/copies.rs`: both devices sync before the join | b | A stopped store takes no join. But the first sync's answer is ignored, and should be `RelayRestored`. |
| `cluster/disasters.rs`, `engine/upgrades.rs` | a | Renamed, or moved to version 7's mark. The test of drafts went with drafts. |
| `engine/nodes.rs`: up to one cluster for each eight cores | a | No limit has changed, and the load is higher. |
| `workloads/`, `deploy/faults` | unchanged | |

## Later changes, up to 74bbba04

| change | verdict | why |
| --- | --- | --- |
| `tests/seeds.rs` lets seeds 849 and 924 fail | c, documented | They are the open bug resume-1: a store can stay closed after several losses. Any violation in their stories of a restore is let through, not only today's. |
| `restoring/chronicle.rs`: a repeated `Resume` counts as new once a write follows it (seed 77) | b | A relay that took a write after a `Resume` that was only returned would now pass. The checker should ask whether the admin has signed again. |
| `restoring/people.rs`: the admin confirms at the end, although no device shows a doubt | b | A relay that holds an audience for no reason is released, and goes unseen. |
| The same: ten minutes pass in the fifth turn, and three refusals are no longer excused | a | The wait is documented. The second is stricter. |
| `actions/membership.rs`: a copy may refuse to revoke its own next id (seed 33) | a | The product was fixed. The excuse names that error and that id. |
| `actions/local_rules.rs`: a restored update of a key is judged as a delete (seed 411) | a | The first attempt is judged so too. |
| `regressions/purges.rs`: the scrub's scene tries more points | a | It keeps the old points, and needs ten hits where it needed one. |
| `judge.py`: each copy may retry a write, but only one retry may be decided | b | The others end as `DeviceCopied`, which is counted as an exception to P14. It is excused whether or not the other copy has retried. |
| `judge.py`: a converted or retried write may lack a reference whose parent has gone | b | For a retry, any change to the parent excuses it. An add with `cancelled` users is not checked for its other users. |
| `loss.py`: the kept half of a parted write may belong to a `lost` item | a | Limit B. |

## The test command

It runs all that it ran: each test program, the lints, the examples, the four SDKs, their conformance with the same four agents, the app, the nodes, the reader, the fleet's mutants,
the full disk and the fault trials. It adds the tests on S3.

`.ci/stages.sh` was run with made-up stages. It fails if a stage fails at its end or in its middle, is killed, or needs one that has failed. It **passes if two stages have one name
and the first fails**, since the second replaces it. No two have today: a test program's name is its folder and its target.

## Deleted tests whose code still runs

At 0ff307a3, 588 of 2,437 test names were gone. Most tested giving back, restating, or the old guesses of undo, and went with that code. These did not:

| tests | verdict | what is untested |
| --- | --- | --- |
| `migration_chain.rs`: anchoring migrations of format 5 after a raise, and revoked anchors | c | Defences against an admin, which [the security model](../docs/internals/security/admins.md) still claims for raised stores. |
| `access.rs`: three on the signers of an older circle; `drops.rs`: three on format 5 | b | What a device checks in a circle, or of a write, from format 5. |
| `checkpoints.rs`: a row too large for a checkpoint | b | `give_up_export`. Only format 5 could write such a row. |
| `retired_keys.rs`: a delete that was queued in format 5 | b | That it retires its key after the raise. |
| `false_restarts.rs`, `restart_lies.rs`, `restored_codes.rs`, `restored_copies.rs` | c | A dishonest relay or admin, codes, and copies of a device, during a recovery. One of them guarded against a leak by a circle table that is created again. That defence was deleted too, and has been rebuilt. |
| `a_founder_and_a_relay_cannot_show_a_members_new_phone_a_custodian` | mended | It needs no restart. It is back, and passes. |

The first four rows need a way to stage a store of format 5, such as a fixture.

## What was run

The narrowed checkers ran on seeds 0 to 299, and none of those failed in them. Seeds 33 and 245 failed in other checks, both through faults of the product. The mended check of cancelled adds ran on seed 119 and seeds 200 to 299.
The review's own changes to checkers have had no second reader.

## Changes up to 35e495a5

Another reader, who wrote none of them, judged these by reading.

| change | verdict | why |
| --- | --- | --- |
| bd81957b: a suspended device's outbox is checked later | a | Each restart is kept, and checked at the next look. |
| bd81957b: a suspended admin does not count against `LastAdmin` | a | The request must still take every other admin. |
| bd81957b: a circle has gone on without a key | b | A request for a key that was only withheld for a suspension also counts, and then excuses the circle's loss. It should count only if the key may never come. That change has not been run on all seeds, so this **remains**. |
| `feeding.rs`: a replacement may not go back | a | Stricter. |
| `feeding.rs`: a copy that is ahead of its device is not compared | c, mended | That held for any cause, and hid that queries went back after a hold. The product is fixed, and the excuse is gone. |
| `remedies.rs`: admins turn consent off to give a circle a manager | a | It is what people would do, and no check changes. It does not ask why the first removal failed. |
| `shutting_out.rs`: the used link | c, documented | The expected failure wanted the store's next write under a new key. The new test is exact about a weaker rule, a new key after ten minutes, which the security model states. |
| 3683c802: the promise check's excuses | a | Each only narrows. The two points that it lists as looser remain. |
| `check/expected.rs`: a lost `Append` leaves no conflict | a | It is a piece of a restore, which leaves none. |
| `check/routes.rs`: shortcuts, and vouches after an unvouched load | a | Both only add checks. |
| `converting`: a `DELETE` or a backfill runs once | a | The guide's rule. A `DELETE` no longer counts among the statements that may need a guess, which is stricter. |
| The mutant `a-late-write-has-two-places` is gone | a | So is its rule. Another covers the new one. |
| `relay/server.rs`: TLS | a | It also renews the certificate. |
| `sharing_files.rs`, `end_to_end/files.rs`: a copy that cannot be shared | a | Stricter: its writer must be told. An eviction at any time excuses that, even an earlier one. |
| `check/readers.rs`: a device may not go back | a | Stricter after a hold. A revoked device is excused only while it refuses queries, which the checker tries. |
| `cluster/files.rs`: the storage must end empty | a | It leaves out only the folder's own mark. |
| `paper_keys.rs`, `fold/late_writes.rs` | a | They gain cases, and lose no assertion. |
| `paper_keys.rs`: a device that is revoked just after its hold (added later) | b | It now revokes with `DESTROY`, which is right. It should then no longer accept `Suspended`. |

## Changes from b9d91473 to a7d4493c

A reader who wrote none of them judged these by reading, and ran none of the Rust tests.

| change | verdict | why |
| --- | --- | --- |
| `moves.rs`: an undo's `left` is 1, and was 0 | a | The old test contradicted the guide, which since 99f693cb counts a set-aside row that a later write has deleted. The rows are still compared. |
| `paper_keys.rs`: it revokes with `DESTROY`, and no longer accepts `Suspended` | a | The old test only suspended its device (P13). This mends the last row above. |
| `backups.rs`: a backup takes a third id | a | The old test was wrong: the original had written since the backup, so the copy must become a new device. It now wants exactly two enrolments, and the same verdicts. It does not compare the ids. |
| `reopening.rs`: the source that is gone | a | No document takes the store out of the view of an admin who is level with the source. Her write must now be pending, and then not. It does not ask that the write *applied*. |
| `reopening.rs`: restoring again opens a circle | a | Its assertion is unchanged. But the circle no longer resumes the first time, so the scene does not reach what its name says. |
| `reopening.rs`: a new expected failure | c, documented | It is the open bug [resume-2](bugs/resume-2-a-circle-with-no-source-stays-closed.md), and names the violation that it expects. |
| The promise check's [change u](checks-of-format-7.md#what-changed-in-the-check-for-these): which rows an undo names | a | It stops and fails where it used to guess. Devices' rows and lists are still compared with the model. |
| Change v: `AlreadyResolved` | a | It now allows a spanning restore to expire, as the guide does. Each part needs its own reason, and a mere rival no longer excuses it. |
| Change w: `DependsOnLostWrite` | a | Stricter for plain writes. Any lost restore, undo or move still excuses, as it did through `is_contended`. It newly allows a passed-over row (P105), and an earlier write that a copy has logged twice, which the commands' page documents. |
| Change x, `--scenes`, and nine lies | a | They only add, but for one lie that is skipped where no local row was written. |
| `cluster/files.rs`: the storage must end empty | a | It now leaves out the mark in S3 too, and nothing else. |
| `absent.rs`, `relay/resuming.rs`, `undecided_restores.rs`, `last_copies.rs`, `end_to_end/files.rs` | a | They only gain tests. |

### The rule for a circle that nobody could load

The same reader looked for holes in e25939c5 and a5ce4ca6, by reading. None was found that gives wrong rows. Three ways round the rule are closed:

- A circle cannot resume before the store's source has published, so the history's start is known by then.
- A later resume with no source keeps `source_checkpoint`, so the rule still applies.
- A restarted relay recalls the kept reports, and with them how far each copy had read.

These remain. None has been reproduced.

1. **resume-2 has a second cause.** The circle also waits for ever if every member who had read as far as the history's start is gone. A member who is further behind is no source, even if her copy has all the log's writes, and she drops that copy as she loads the store.
2. **A circle that waits takes no change of members** (`gate.rs`). So while it stays closed, nobody can be removed from it or leave it.
3. **The history's start is read from the store's latest full checkpoint, even one with no vouch.** One keeper's false manifest can therefore hold the waiting circles until another is published.
