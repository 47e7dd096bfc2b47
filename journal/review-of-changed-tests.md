# Review of changed tests

A model that had written none of them read the changes to existing tests and checkers, and judged whether each is as strict as before.

## From ddc8706e to a386bceb

### Looser

| where | how | outcome |
| --- | --- | --- |
| `end_to_end/restoring.rs`, the cycle of parents | An undo now brings the rows back whole, so no restore was cut off after its inserts. | Mended. A new test in `fold/large_rows.rs` stops a real restore there, edits both rows, and restores again. It passes. |
| the simulation's `is_withheld` | One empty part ended all checks of a write's content, on the device's word. | Narrowed. The other parts must be whole, and the device must have made a move, restore, undo or dismissal before, or an unanswered commit. Still looser: it does not show that the part built on a move. |
| `fold/histories.rs` | Every random write now claims to have seen every key pass. | Still looser. Late writes to passed keys are left to `fold/passed_keys.rs` and the simulation. |
| `migrating/judge.rs`, `is_spelled_alike` | The judge is stricter than before, but lets a late reference land on a key's new row once a migration has converted the value. That copies the product's limit. | eb6525af deleted it. |
| `regressions/backups.rs` and `copies.rs` | Two scenes now require `applied` where they required `unknown`, which is stricter. They no longer reach a migration that is given up. | No scene replaces that. |
| `check/key_holders.rs`, paper keys | `WouldDestroy` is accepted if the others have only paper keys. | Left. The guide now has that rule, and the checker's condition is the same. |
| the page file's `storage.rs` | Both limits leave out 4,032 bytes a commit. | Left. That is exactly the new parity, in a block that was written before, and [its cost is recorded](bugs/K25-damage-to-a-folder.md). All else has the old limit. |

### As strict, or stricter

| where | why |
| --- | --- |
| `end_to_end/restoring.rs`, rows for a digest | It compares the notes' values, requires no conflicts, and still compares digests between devices. |
| seed 418, `migrating/judge.rs` | The judge now keeps a late reference off a new row in more cases. It expects one outcome, as before. |
| seed 832, `check/key_holders.rs` | Silence now needs a relay's refusal and no recent sign of life. A relay that restarts does forget its connections. |
| seed 47, `actions/recovery.rs` | A suspended admin uses her paper key, as one without a phone did. No check changed. She also does so when another admin could reinstate her. |
| `check/passed_keys.rs`, `expected.rs`, `undos.rs`, `versions.rs` | They expect exact rows under the new rule. They take what an author saw from her part, so they would not notice a false claim there. |
| `check/outbox.rs`, `restoring/verdict.rs`, `people.rs`, `chronicle.rs`, the promise check's `judge.py` and `loss.py` | Each loses an excuse or gains a check. |
| `restoring/ledger.rs` | It counts a stopped device's row only if that had its verdict at the same position. |
| `regressions/returns.rs`, `actions/outboxes.rs`, the relay's contract | Both the old and the new keeping of receipts are tested. |
| `mutants/list.rs` | Four edits follow moved code. They were not run for this review. |
| tests that damage a page file, in Rust, Kotlin and TypeScript | They also spoil the new parity, so the same damage stays. `decay.rs` no longer excuses the last blocks. |
| `attacks/backups.rs`, `restored_copies.rs`, `unreadable_circles.rs`, `three_copies.rs` | More writes must apply, and the lies cover the new message. |
| `attacks/resuming.rs` | A sum whose change is back must leave the list. The list is still compared exactly. |
| `attacks/forgetting.rs`, `overtaken_deletes.rs`, `repeated_undos.rs`, `voided_rows.rs`, `vouching.rs` | Only their setup changed. |
| `fold/counters.rs`, `rowids.rs`, `deleted_rows.rs`, `undeleting.rs`, `triggered_searches.rs` | They follow changed rules with exact values, or have more cases. |
| `elections_test.go` | One setup statement overrides the new read-only start. The waits and assertions are the same. |
| `check_restarts.py` | It requires the outcome of a plain restart. |
| `deploy/trial/devices/record.py` | Only a comment changed. Half of its damage now goes to the last 18 blocks. |
| golden vectors, the relay's sessions and trimming, the lab, the fuzzer | They follow new messages and fields. |

The deleted scripts of `open-bugs/` were not run again.

## After a386bceb

### Looser

| where | how | outcome |
| --- | --- | --- |
| eb6525af, `migrating/judge.rs` | It deletes the excuse `is_spelled_alike`, which is stricter. But it let a converted reference lose as `SchemaChanged` if its key's row had ever been deleted, even in its author's sight. | Narrowed to a delete that her device had not read. |
| 9569b553, `check/passed_keys.rs` | It still expects exact rows. But it copies the fold's way of finding the row that a part means, with its limit for a circle's reference to the store. | Left. [The promise check](promise-check-of-passed-keys.md) now judges that from what the author saw. |
| 5c482fe3, `check/passed_keys.rs` | It knows a row that a migration deleted only if that was its key's first, which copies the fold's limit. It counts the children that a handover's author saw, and does not compare their keys. | The first hid checks-3, and 346ef797 mended it. The second is left. |
| c22e0146, `fold/retired_keys.rs` | A late write may now lose as `SchemaChanged` or as `ParentMissing`, where only the second was accepted. | Left. It must still lose, and the test now checks directly that no row has taken the retired key. |
| `test_dbapi.py` | Two tests use `LEGACY_TRANSACTION_CONTROL` where they used `autocommit=False`, whose meaning has changed. | Left. Their assertions are the same. |

### As strict, or stricter

| where | why |
| --- | --- |
| eb6525af, `check/passed_keys.rs` | A key now passes after the retention too. One outcome is expected, as before. |
| 16762538, three tests of undos | They expected a bug. Their assertions are the same, and one now also requires that the undo gives nothing to the replacement. That takes the place of the expected failure that left `unfixed_rows.rs`. |
| `attacks/failed_circles.rs`, `fold/passed_keys.rs`, `pages/decay.rs`, `test_dbapi_migrations.py` | Expected failures became plain tests, with the same or more assertions. |
| 84eee116, `check/key_holders.rs` | It accepts `WouldDestroy` in one more case, which is exactly the guide's new rule: the custodian's paper key is older than the retention. |
| 5c482fe3, `check/expected.rs` and `outbox.rs` | An edit that misses a replaced row must now lose. A kept delete is overlooked only beside the insert of the same key, where an update was made. |
| 29c7ceba, `fold/undeleting.rs` | Only the statement that puts the parent back changed. |
| 346ef797, `check/expected.rs` | A circle's part of a spanning write is spared, as the guide says, and its row must still miss the new one. |
| c22e0146, `fold/undeleting.rs`, and the undos in `fold/passed_keys.rs` | They gave a reference to a different row, which was a bug. They now expect exact rows and counts for both kinds of parent. |
| `shared_database.rs` | Its report may go on once the copy has waited for it, and must still find the row. It also checks the new sum. |
| `directory_mishaps.rs`, `directory_invites.rs`, the test of a lost copy's file | A leaver must now be shut out, where a warning was enough. The others have more cases. |
| `resuming/gaps.rs` | K7's expected failure now shows what is left of it. The case that is fixed is a plain test. |
| af24090c, `check/oracle.rs` | It owes one more conflict, for a flagged delete that finds no row. The simulation does not count that case, so nothing shows that it arises. |
| 7a737a2d, voided-1's expected failure | It typed the row in and restored nothing. The plain test of the same name in `voided_rows/once.rs` runs the restore. Nobody checked here that the dropped scene holds. |
| `rig/hosting.rs`, `test_a_backlog_crosses_a_slow_link.py` | One has another restart and assertion. In the other, all connections now share the link's rate. |
| `snapshot_attacks.rs`, the relay's `wire.rs` | Shared setup moved into functions. |

## The reviewer's own changes

Nobody else has read these.

- Five excuses of the simulation are narrower. One was too narrow: it let only a write that its app had made strict lack a cascade's deletes, and seeds 451 and 913 failed. A write that sends a delete action is strict too.
  Now any rejected write may lack the delete of a kept delete's descendant, but never one that a statement made.
- The promise check's model, three of its scenes and its recorder changed, [as its own entry says](promise-check-of-passed-keys.md).
