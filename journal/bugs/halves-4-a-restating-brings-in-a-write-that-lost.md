# halves-4: a manager's restating brings in half of a write that has lost

Status: fixed by [resuming](../resume.md). Nothing is given back, restated, corrected or handed over any more. `attacks/restored_histories.rs` tests it. The rest of this page is about restarts, which are deleted.

**How it shows.** A write to a circle applied, and its author got no receipt. After a restore she sent it again, and it lost to a new write. A manager who had read it then restated the circle, which brought in those of its rows that nothing was in the way of.
So the write is `lost` in her outbox and whole in the conflicts, and part of it is in the rows too. That breaks P23 and P26. It is [watch-4](watch-4-a-correction-brings-in-a-write-that-lost.md) with a restating in the place of a correction.

**Cause.** A manager restates the difference between her former rows and the present ones. The former rows still hold the write, and nothing took it out of them when it lost.

**Fix.** When a write that was sent again loses, each device that had read it takes its rows out of the former rows (`take_inserts_back` in `state/former_state.rs`). They stay in the write's conflicts.
It does so only if the write's part is all inserts, and no other write has changed those rows or references them.

**What remains.** Any other such write is restated as before. If a later lost write has built on its rows, a restating may be that write's only way back, and to leave them out would lose it.
For an update or a delete, the former rows no longer have what was there before. Tables that merge inserts are left alone too, and so is a write that another device gives back and that loses.

**Until then,** compare such a conflict with the rows before you restore it.

**Tests.** In `attacks/restart_outcomes.rs`, `a_manager_does_not_restate_a_write_that_its_author_has_sent_again_and_that_has_lost` failed without the fix. `a_row_that_a_restating_leaves_out_is_in_the_conflicts` and
`a_restating_keeps_what_others_had_built_on_a_write_that_has_now_lost` check that it loses nothing. `a_manager_does_not_restate_half_of_a_lost_write_that_another_had_built_on` is expected to fail.

**Attacked.** Only read. The rows that are taken out are those of the part that is then filed as conflicts, and only where the former row equals the insert. No way was found to lose one.
A write counts as sent again by its id and number, not its content. So a dishonest author could name others' lost rows in it, which would then be in the conflicts and not restated. That was not staged.
Staged later: a second restore took out a row that had been entered again, which is [siege-3](siege-3-a-second-restore-takes-a-row-out-again.md).

**Cost.** For each such write, one scan of the former rows that could reference it. No format or verdict changes.
