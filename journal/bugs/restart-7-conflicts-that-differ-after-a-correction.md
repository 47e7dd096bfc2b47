# restart-7: a circle's conflicts can differ after its correction

Status: fixed by [resuming](../resume.md). Nothing is given back, restated, corrected or handed over any more. `attacks/restored_histories.rs` tests it. The rest of this page is about restarts, which are deleted.

**How it showed.** About one in a hundred of the generated histories with crashes ended with other conflicts than it would have had without the restore. All members had the same ones.
A conflict was left that had been restored or dismissed, or a row that had been set aside was there as an insert and its updates. After a second restore, a row could also be set aside again, or be deleted with no conflict to keep it.

**Causes and fixes.**

- A restore that finds a row in its way resolves nothing. A correction now dismisses the conflicts of a write that had none left (seed 2048).
- A member took her correction for logged if the circle had grown by as much. Another member's write could make up for one that was refused. She now checks her own last entry too (2188).
- After a second restore, whoever had read the second log further had the last word, although her rows might hold what nobody had corrected yet. Former rows from an earlier log now count for more, once the log has all the other's writes. She also gives way about her conflicts (1092, 2063). A correction that her rows already hold does not count (7694).
- A write that was new in the second log kept whatever conflicts it met in the third (2063).
- An undo names positions of the log that first had it. After a second restore, a member who had not read it now leaves all her conflicts to its giver (5131).
- A member could keep rows that another had yet to correct, and then delete one that only that correction would have brought. She now deletes none there that no conflict keeps (4218).
- A lost insert lost as `UniqueTaken` to a row that should be gone, if any row of its table was in dispute. The giver now looks whether such a row has the value (3095, 6193).
- The fix for 5131 went too far. A member left even the conflicts of rows that were not back yet, because her own later writes had made them. Nobody else knew of those, so they stayed under another write, without their deleted parents. She now leaves only the rows that the log has (7773, 9194).
- Others corrected a row before a member's writes from the second log were back. She did not give way, and put back a reference that a lost delete had nulled.
  She now leaves a row that they update if she has it just as it was, unless a write comes back to it afterwards (20866).
- Seed 30189 had [another cause](regive-3-a-withdrawn-move-stops-the-correction.md).

A wider form of the fix for 20866 was taken out. She gave way for good on each row that she had just as the log had it. Two of 960 other seeds then differed, and one had lost a row (30137, 30363).

**What remains.** Seed 20514, in about half of its runs. A member leaves a row to another who had read further, and the second restore comes before he has corrected it.
She then takes its conflict for right, and sets the row aside again. Its content is kept, with its updates as conflicts. Nothing in a log says that a correction is over, and two fixes were taken out for that reason.

- She set no row aside whenever another member had given writes back. That mended this seed, but 89 of 1,217 histories with two restores then differed.
- She remembered just the rows that she had left to others, and after a second restore left those that were set aside to them again. That mended this seed too.
  But of 2,400 others, 20752 then differed in half of its runs. There the other member had corrected the circle in time, and a row was now left with its updates as conflicts.

**Tests.** In `attacks/restart_order.rs`, `a_conflict_that_had_been_restored_is_not_left_behind_when_a_row_is_in_the_restores_way` and `a_lost_write_takes_its_unique_value_again_although_a_new_write_has_deleted_from_its_table` failed without their fixes.
So did the seeds that tests of `restart_histories.rs` now name. `a_member_whose_rows_are_from_an_uncorrected_log_sets_aside_no_row_that_is_right` is expected to fail. With the fix for 20866, one run of seeds 20000 to 21799 had no difference. `RESTART_SEEDS=FIRST..END` runs other seeds.

**Cost.** A few more records in a folder during a restart. A giver reads a circle's whole table for each row that she gives back to it, if it has a unique index and a row in dispute. That was not timed.
If the member who had yet to correct never returns after a second restore, a row that had been dismissed can stay.
