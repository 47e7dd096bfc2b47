# Checking the checkers

A fix often needs a change to a test or to the simulation's checker, and such a change can hide a bug. So someone who had written none of them read each one between e911abe3 and 1445309d.

## Made stricter again

| change | why it was too loose | now |
| --- | --- | --- |
| A copy's change of members may end `unknown` after a snapshot. | Any roster's snapshot counted. | Only one of the roster that it changes. |
| In the story of a restore, the admin and the manager stay away from a relay whose folder was copied back. | No seed had them meet such a relay while others write. | They stay away in three of four such seeds. |

## Looser, by a documented rule

- A removal may be rejected as `WouldDestroy` if all who remain have a replacement code out, and the healing of a circle passes `destroy` for that reason.
- An add may be rejected as `KeysChanged` once a snapshot has forgotten that its user's remover was a manager.
- A change of members may end `unknown` on a copy of a device, where another id may yet send it. That falls short of "applied or visibly rejected", but `rejected` could be false there.
- A read-only member may log a notice of a rejection, and the checker now finds the item and the cause of each. A custodian who is alone may remove a former member.
- A removal may pass another whose users have all gone. A lone user may wait for a witness while another admin has a code.
- A former read-only member's write may be refused as read-only while her device still shows the circle.
- Tests of a backup that lacks nothing pass `--nothing-lost`, or sync the admin first.
- A revoked device may be sent the proofs of its own writes.
- A relay takes an admin's false claim of restated writes, and the test now checks that their author writes on. The tests of who can sign a circle's snapshot run in format 6 alone. Both bugs are listed as partly fixed.

The other changes follow a format or a renamed function, turn an expected failure into a test, or check more. No limit, timing or seed was changed, and each mutant drops the rule that it did.

## After 1445309d

Someone who had written none of them read the changes that their authors had listed, up to 462ec8a9.

| change | why it was too loose | now |
| --- | --- | --- |
| The promise check lets a delete depend on a lost write that moved a child (a3ebc3f7). | Any delete was excused if its write touched the child or the former parent. | The former parent must be a row that the write removes, or puts under another parent. Fourteen kept records have the same verdicts. |
| A lone user may wait for a witness while an admin's only id is on no phone (b48510c7). | It did not ask whether any admin had an id. | It does. |
| The fold tests' `Member` signs its migrations with the mark. | No test of late writes was left with the older rules, which existing logs need. | `a_late_value_still_applies_after_migrations_that_are_not_revised`. |

Looser, by a documented rule:

- An add may be rejected as `Superseded` once a snapshot has forgotten a later confirmation in that circle.
- In the promise check, the heir's reset has up to ten syncs to apply (4239078c). The 30 s before were a wait, and no check.
- Two tests of the merge budget went with the budget.

As strict as before:

- The oracle keeps a lost `Refill` as it keeps an `Edit`. Such writes were edits before.
- bc45254f, 488c0a22 and c2286167 each put one exact expectation in the place of another.
- The locker's `twin` (4239078c) leaves the model only where it equals the id.
- A guard on the store is told by the same set of guards. The protocol's reader still refuses a variant that no page lists.
- No block is paired with writes that the device has dropped. The lying relay's plot and the reworded mutant do what they did.

The others turn an expected failure into a test, or check more. The new fault of a refused sync takes half of the draws of a full disk, and both must still occur.

## The last fixes of members and servers

Someone who had written none of them read the changes to tests in 0307671c, 714bf986, 04d57d25, 79a87c0c and b5225384.

Looser:

- `random_members.rs` lets a user whose removal was lost read a circle if she is its only reader. That is exactly what is left of [heirs-1](bugs/heirs-1-a-restart-takes-the-last-member.md), which now has a test that is expected to fail.
- It asked of any circle that was made in the lost part only that it is `ready` for someone, which was too loose. It now asks for the note again, unless someone has tried to remove or replace the creator. Seeds 0 to 399 pass.
- The relay's test device and the lab's light devices let an admin be sent spare wraps. Nobody else may be, and the first checks whose they are.

As strict as before: audit-4's test stages its removal with `destroy`, audit-3's tests withhold the spare wraps, the lab's devices start with all keys, and one wait of the elections' tests moved unchanged.
audit-7's expected failure and half of admitted-bb's became tests, and the test of the loss of etcd checks more.

## The tests of a restart

The changes that came with restart-1 to restart-6, check-6 to check-9 and returns-1 were read in the same way, and are as strict as before.

- Several tests and scenes need a write that no device has kept. A large write now crowds it out of the context, and their assertions are the same.
- The generated histories keep their seeds, and gain a person, crashes and migrations. They ignore an added column's default in a conflict, and a restated circle's lost writes. Only new stories have either.
- A restart that gives back another admin's migration must now finish without a wait, which asks more.

Each fix of restart-3 to restart-6 was also undone by itself. Its hand-written tests then failed, and no other in their file did.

## A parent that gets another parent

The promise check lets a write that gives an emptied row another cascading parent lose with the write that emptied it (260ff5a6). That is the rule of undo-1's second fix, and someone else read it as no wider.

## No verdict on a copy

The fix of admitted-u let a write on a copied device end with `NoVerdict`, in the simulation and in the promise check. That excused [check-10](bugs/check-10-a-backups-write-gets-no-verdict.md), and both excuses have been taken out again.

## Random commands

`attacks/random_members.rs` makes honest changes of members at random, never with `destroy`, and lets devices race. Odd seeds also restore the relay. It then checks that each circle has a reader, that nobody who is out has a key in use, and that every outbox is empty.

Of the first 1,300 seeds, none of the 650 with no restore failed, and 20 of the others did. Those led to audit-2, audit-3, audit-4 and audit-7. Nobody who was out could read in any.

## Refusals, and the fuzzers' keys

Someone who had not written these five changes to tests read them. The first four are as strict as before. None of the fixes was undone for it.

- mend-2's first test lost two statements that are now refused. Their replacements still give the last row the key that the first has left, and are compared with SQLite as before. Only one of the two was checked to be refused, and now both are.
- rows-15's expected failure asked for the right rows, and now asks for a refusal by name. It allows no wrong answer, and also asks for the right rows from three queries that must not be refused.
- Python's test of a rollback had two orders. The one in which the write came first now asks that nothing is committed. The other asks the same as before.
- admitted-f's expected failure asked whether the conflicts kept the parent. It now restores the parent and measures it, and a newcomer's restore is the expected failure.
- The fuzzers unseal only the epochs of the log that all seeds share. No assertion changed, but their reach is smaller. Of the 114 parts that the seeds' recording meets, 22 stay sealed, where a mutation only makes them fail to open. All 22 are a circle's. Its other 44, and all of the store's, are still in the clear.

## Up to 49d267d4

Someone who had written none of them read the changes to tests and checkers in these eight commits.

| change | why it was too loose | now |
| --- | --- | --- |
| A removal may be rejected if its author's place in the circle and her being an admin lapsed at different times (231d328b). | Any order counted. But the lapse of her place is no cause if she has been an admin ever since. | She must be no admin then, or at some later time. Seeds 0 to 999 and 210695 pass. Nobody else has read this change. |
| check-8's expected failure became a test (e8b2721f). | It read the note on a newly linked device, and no longer on the one that had linked it. | A second test reads it there, and passes. |

Stricter than their parents:

- 49d267d4 puts both checkers back exactly as they were at 243258d9. It turned an expected failure for an honest backup into one for a lying relay. The honest case is now a test in `backups.rs`.
- cbbbce65 asks for a lost circle's note again. Any try to remove or replace the creator still waives that, even one that is rejected.
- bd72eab3 and aad76016 each only narrow an excuse.

a413fb4a and f5eea549 are as strict as before. The generated histories draw the same stories, and gain fixed seeds. Two expected failures became tests with the same assertions.
The new expected failure for seeds 7773 and 9194 passes if either of them differs, so it would not notice that only one had been fixed.

## The memory of a large message

The fix of [servers-10](bugs/servers-10-a-members-large-greetings.md) changed `a_connection_does_not_keep_the_memory_of_a_large_message`, and someone else checked the change. The test has the same message, and still asks that nothing shares its memory.
It now asks that before the next read, which is stricter, and it fails if frames are not cut.

In one way it asked less. It reads from the WebSocket inside `Socket`, so it would have missed a copy that `Socket` itself kept. `Socket` has no other field, and the test now stops compiling if it gets one.

## The last fixes of restores, keys and verdicts

Someone who had written none of them read the changes from 49d267d4 to c4f7c8b6 to the tests of members, to the simulation and to the Go tests.

Three had given something up, and have it back:

- `a_removed_manager_does_not_open_her_circle_by_removing_the_one_who_knows` gained a third member, so that the removal is still logged. Its assertion is the same, but nothing tried the circle of two any more. `nor_does_she_if_he_is_the_only_other_member` does.
- `a_member_whose_lost_removal_is_not_made_again_reads_nothing_that_followed_it` moved from a restore by the command to a copied-back relay. It now runs with both.
- heirs-1's test of a lost replacement came to accept voided rows. That is looser: the circle is still erased, and no test showed so. `a_circle_outlasts_a_lost_replacement_and_a_removal_on_a_relay_that_was_copied_back` is again expected to fail.

As strict as before, or stricter:

- heirs-1's other expected failure is now a test with the command, and an expected failure with a copied-back relay. Both have its assertion.
- `try_a_used_link` takes its stage from its callers, and asserts the same. The store's case no longer creates a circle, which it did not use.
- 9eaa54fc accepts fewer causes for a removal's rejection, and no new one. c85bc3dd only adds tests.
- The expected failures of reset-1 and seeds-3 became tests that ask more. The mutant `keys-encrypt-nothing` still leaves the plain text in place.
- The Go tests only gained cases.

## Later changes

Someone else read these too. `a_removed_manager_does_not_open_her_circle_by_removing_the_one_who_knows` needs a removal that passes the gate, which [a manager's no longer does](bugs/retry-3-all-who-stay-are-out.md).
It now runs with an admin's removal as well as hers, and also looks at the log. The test of a slow hash in etcd keeps its history, its delay and its limit, and asks for one more revision to be compacted. Both are as strict as before.

The simulation's check of an undo no longer expects a circle's deleted rows back after the retention, where only the record of a nulled reference is left. That is what the guide says, and a row that was set aside must still come back.
It takes the device's word for which records are left, but only once the write is that old. The test of a backlog now forbids a delta checkpoint that it used to expect, and seeds-3's former expected failure also asks that the write applies.
Two tests in `regressions/returns.rs` look at the device in each of 500 steps before they settle. That shows more, and also gives the device those steps beyond the usual limit.
The promise check's recorder now leaves members whose names it cannot yet read out of the list from which it picks its next command. No judgement uses that list.

## Retired keys

Someone who had not written them read the changes to tests and checkers in 09c6bd52, 0ac983a9 and c9e61cda.

- The Python reader took the tag `RetiringChanges` for `Changes` in any audience and format, and no data of its own had that tag. That was looser than the protocol. It now refuses the tag in a circle and in format 5.
  It reads the bodies in `compatibility/reader/deletes.txt`, which a test of the library pins. It still computes no digest of the store, so nothing independent checks how a retired key is hashed.
- The simulation's checker takes the tag only for the store from format 6 on, as a device does. It does not ask that an honest delete has it, and no liar sends it elsewhere. `only_the_stores_part_of_a_write_in_format_6_retires_keys` now checks both.
- The lab's parser takes the tag in any audience. It counts deletes and asks that a part parses, so it would miss the tag in a circle. That same test would not.
- `Entry::new` in the fold's tests marks a store's part that may delete, by the writer's own rule. It does so in format 5 too, where no writer does. That changes only digests, which those tests compare with each other.
- The expected failures of schema-4 and rekeyed-1 became tests that ask more. c9e61cda only adds cases.

## Tests that came to accept a refusal

Someone who had not written them read the changes to tests in 6d9754c1, 5b5444ce and 75e99a37.

- mend-2's test accepts a refusal, and is as strict about answers. Each statement that runs must give SQLite's rows and counts, over 800 of 2,000 must run, and a harmless one may not be refused.
  Its former statement is of a kind that it draws, and is now refused. It would not notice if every statement with `next > 2` that assigns to the reference were refused, which is the stated cost.
- The case of a loaded checkpoint in `undeleting.rs` expects no row back, where it expected four. Four was the bug. But no row would also have passed if all four had been discarded,
  which only `a_checkpoints_claim_of_a_delete_under_a_write_rule_neither_discards_the_row_nor_brings_it_back` rules out. Together they are stricter. Neither asked whether every user can get the rows back, and [not all could](bugs/records-2-a-claim-blocks-a-restore-for-good.md).
- rows-15's test asked for a refusal in the place of the right row. That forbids the wrong answer as before, but nothing tried an app that is right beside such an entry.
- The test of imports was looser. It had shown that an ordinary imported app can read its rowids, and it came to assert that this fails. The test had been right, and [the system was wrong](bugs/records-1-an-entry-stops-other-tables-reads.md).

The last two are again as they were before. The stand-in for an undecided write in `undeleting.rs` now finds overlaps by the library's rule, and no longer only equal accesses. No assertion changed with that.

Someone else again read the tests that changed with the fixes of admitted-u and admitted-v. None asks less.

- `nor_does_it_beside_a_write_that_lost` has the same history for one loss, and a second with six. It now asks for `saved NoVerdict`, where anything but `applied` would have done. The case with no loss gained only an idle sync.
- admitted-v's expected failure has the same steps, offer and assertion. They have moved into `forge_while_alone` and `sync_with_offer`.
- `Mallory::rosters` picks records by their positions, and no longer by their index. That is the same in a log that is not trimmed. It used to panic if the log was shorter than she had read, and now keeps her rosters. No test relied on that panic.

## The test of rows-7, after apps-7

Someone who had not written 7442a493 read its change to `a_migration_loses_if_it_changes_the_primary_key_of_a_row`. Its three statements and its assertion are the same, and its table now has a reference to it.
So it asks less of a table that nothing references, which is the rule that was changed on purpose. What rows-7 had to prevent there was a late delete that is `applied` and does nothing.
A new test asks that a late delete, update and insert each lose, and another that an older migration still loses. Together they are as strict as before. The new test has only `UPDATE`s of one column, so a key that an upsert assigns is tried only on the referenced table.
The test of respelling that was removed went with the code that it tested.

## The custodian in the simulation, and the search of a purged folder

Someone who had not written them read these changes.

| change | why it was too loose | now |
| --- | --- | --- |
| The test of several purges in an encrypted folder had its second process stay offline (ad538bed). | Nothing asked any longer that `sync` returns only after the merge while another process follows the store. | Both are tests. The second process is stopped during each search, so that it replaces no file. The one that follows passed 24 runs of 24. |
| The simulation's app lists a table's columns when a live query fails as `RearrangedTable` (c97a1fcd). | It took that refusal for any table. | Only for one that can hold circles' rows. It still takes the library's word that the columns have moved. |

- The simulation no longer counts the custodian's rows when it asks whether a circle is beyond repair (ba6d594b). Such a run used to fail on a change that nobody may make, and now passes if someone has lied.
  That accepts more, and it is the limit that [the page on admins](../docs/internals/security/admins.md) states. With no lie the run still fails.
- A lone custodian's removal may be rejected in format 5 (6c52913e). The checker's `may_remove` and the page on upgrading both say so, and nothing more is accepted in format 6.
- The stand-in `Undecided` calls `Access::overlapping`, as the outbox's index does. It used to miss a read beside a change, which the outbox finds. It no longer takes off a write for two equal reads or claims, and nor does the outbox.
- The tests that changed in 3f457143, 58db724a, e251a55d, 8efe073e, 8d57b7f8, f3eb8e5d and 9292f5ad ask as much as before or more. The expected failure of final-2 is now a test in `restart_readers.rs`.
- 7442a493 deleted a test that an update of a key loses. For a key that nothing references, that is the change itself. For a referenced one, `kept_rows.rs` still asks it.

`a_former_admin_cannot_pass_her_history_off_as_a_restored_log` and seeds-9's test of a removal gained cases with third-1 and third-3, and keep their assertions. Nobody else has read those changes. The two in the table have had [a second reading](#a-reading-of-five-late-changes).

## Restores at which devices are behind

Someone who had not written them read `deploy/promise-check/loss.py`, and the changes to `judge.py` and `record.py` in ea4868fe and 5bb78b1e. Without `--behind` or `--trimmed`, the judge asks all that it did.
With them it leaves the final rows and members to `loss.py`, which shares no code with the product. Its checks of sums, of a write's one fate and of the outbox are sound.

Two excuses were too wide, and are now narrower. Seed 7725 with `--behind`, and 20 s of 7707 with `--reset`, hold with them.

- Any write of a removed member could end as `unknown`, which hid [halves-1](bugs/halves-1-unknown-for-a-write-that-was-never-sent.md). Now her device must have been connected between making it and hearing of the restart.
  The record does not show when that is, so a device that returns before the restarting one is done is still excused.
- With `--reset`, any row that stayed listed after `voided restore` was excused, even if the command had failed. See [halves-3](bugs/halves-3-a-voided-row-is-tried-only-once.md).

Someone else then read these two changes (0e6cd7d9). Each only adds conditions to an excuse, so neither accepts anything new.

- The first is sound. A record without the new notes is judged as before. A device that stays connected until the loss, or that shows the rollback, keeps the excuse.
- The second took a med's slot for taken if any med had it, even that med itself. So a med whose voided update had not come back was still excused, with its intakes. Now another med must have the slot.
  That change was only read: no record has been judged with it. It has had [a second reading](#a-reading-of-five-late-changes).

These gaps remain, and a run that passes says nothing of them:

- A write that had applied may become a conflict with no cause, unless it is a plain update or the restarting admin had read it. That hid watch-1.
- A row is not compared if any of the last writes deletes it or an ancestor, even a write that lost or was rejected. So a delete that comes back as nothing would pass.
- A write that had lost need not keep its conflicts. An add may end as `KeysChanged`, and a write with `NoVerdict`, with no cause.
- A write counts as listed if any device lists any row with its token.

## The records of an undo, after tools-1

Someone who had not written 89856b5e read it. It leaves the kinds `returned` and `relinked` out of three queries. No earlier build made such records, so each query gives just what it gave before tools-1, and the checks are as strict.

- The simulation's `KNOWN` and the promise check's list of deletes choose what to undo. Without the change they would have spent attempts on writes that deleted nothing.
- The third query tells the model which rows a restore may leave out. Without the change a row that had come back would have counted as deleted later, which is looser.

Neither checker covers the fix itself. The simulation asks that rows are back only of an undo that leaves none, and a row that is passed over counts as `left`. The promise check asks only that what comes back was once there.
So neither would notice a row that is wrongly passed over, or one that comes back twice. Only the staged tests in `undeleting.rs` do.

## A workload that came to avoid a refusal

Someone who had not written it read c97a1fcd. Since that commit the simulation's app listed its columns when `SELECT * … ORDER BY 1, 2` was refused, as it had been in seed 2175.

That changed the workload to make a seed pass, and the seed had been right. The query is ordinary SQL, and no rebuild in the simulation moves a table's first two columns. So [the refusal was needless](bugs/sweep-1-a-sort-by-an-unmoved-column-is-refused.md).
The fallback would also have hidden any later refusal of that query under the same name. The library now refuses only a number that may mean another column, and c97a1fcd is reverted.

## The tests of versions, after draft-1

Someone who had not written the fix of draft-1 read the tests that came to use `DRAFT` or `MARK`. None asks less.

- Most only put the draft where they had put 6, in a scripted `Challenge`, a `Hello` or an expected mark. The lab still refuses an older relay, and its saved stores now also depend on the draft.
- The tests of a newer relay and of a newer mark use the draft plus one, which is the nearest number that must pass or be refused.
- The test of a device that is too old keeps its two cases, and has two more for earlier drafts.
- `await_conversion` asked for the draft in etcd and for 6 in PostgreSQL. That was as strict as before, but [6 was wrong](bugs/draft-2-the-archive-names-no-draft.md). It now asks for the draft in both.

The same reader then changed two tests. Only the first has had [a second reading](#a-reading-of-five-late-changes). The test of an archive of another format now sets the draft plus one, where it added one to the mark that it found. That could have been 5, if the relay had not yet converted it.
largest-4's expected failure is now the first of fifteen cases, and a refusal by `migrate` counts as right. The late reference must still lose in each.

## The test of a copy's write beside restated rows (ops-2)

Someone who had not written bed1d6a0 read its change to `a_backups_write_is_not_taken_for_one_of_its_originals_that_has_been_restated`, which had been expected to fail.
It had accepted a write that applied whole, or one that was absent and in the conflicts as `DeviceCopied`. It came to ask for an absent write with both its changes in the outbox.

- About rows it is stricter, since it accepts one outcome of the two.
- The outbox is no weaker a place. Conflicts are made from the log, and this write never enters it. It was never saved, so P5 and P81 do not cover it, and a write that is `unknown` keeps its content in the outbox.
  An app does have to enter it again, where it could have restored a conflict.
- About the verdict it was looser. It asked for no error's name, and a write that stayed `pending` for ever would have passed. It now asks for `unknown DeviceCopied`, and so is as strict as before.

The new body `Covering` was looked for in the other readers. The Python reader takes its grammar from the reference, which has it, but folds no restated write. The simulation's oracle and the lab's parser know it no more than they know `LostDeletes` or `Correction`.
It holds no row when an honest device writes it. The promise check opens no body. So only the tests in `restored_copies.rs` check its times.

## A reading of five late changes

Someone who had written none of them read these, and ran none. None accepts more than it did.

- The judge's excuse for a voided med (07bc1c9c) now needs another med to hold the slot. A slot is unique in a circle, so there is at most one holder. A med with no slot, or that holds its own, is not excused.
- `await_conversion` (7299998e) asks for exactly the draft in etcd and in PostgreSQL. The test of an earlier draft now sets both marks to 6 first, so it passes only if both are raised.
- The test of an archive of another format sets the draft plus one, the nearest mark that must be refused. A conversion only raises a lower mark, so a late one cannot undo that. The test has no mark that is too old, and had none before.
- The simulation's excuse for `RearrangedTable` was narrowed to circle tables (650c91de), and then removed (b829eea3). The simulation no longer names that refusal, and its app sends the first query again.
- The test of several purges (650c91de) runs beside a process that follows the store again, with the same assertions. Each search begins after `sync` has returned, and each word must be found before its purge.
  The search did not wait for the signal to stop that process, which could still replace a file in that instant. It now waits until the kernel reports the process as stopped (`Process::suspend`). No assertion has changed.

## The test of a copy that takes its parent's name (largest-4)

Someone who had not written 988d0f2c read its change to `a_late_reference_reaches_no_row_that_a_copy_got_before_it_took_its_parents_name`, which had been expected to fail.

- The old case is the first of fifteen, with the same statements. It now accepts that `migrate` refuses the second migration, and goes on with the single one that the message advises.
- Each case says whether it must be refused, so refusing everything fails seven of them. Only the error that names a copy counts, and any other fails the test.
- The late reference must lose in every case, and one more row is inserted before it arrives. The test does not ask for the loss's name, and did not before.
- It no longer folds the refused migration. The refusal is no rule of the fold, so a log that has such a migration still gives the old result. The bug's file says that it is no such rule.

## A removal that a raised format forbids (seed 18770)

Someone who had not written 9ec46803 read it. The checker accepts one more rejection: `NotPermitted`, for a removal that was queued in format 5 and would make its read-only author the heir in a later state of format 6.
That is the documented rule of [admitted-17](bugs/admitted-17-a-read-only-admin-takes-over.md). The rejection must still pass the check of its cause.
