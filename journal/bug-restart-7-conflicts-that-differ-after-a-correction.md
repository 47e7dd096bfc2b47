# restart-7: a circle's conflicts can differ after its correction

Status: partly fixed.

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

**What remains.** Three of about 2,000 further seeds differ, with or without that last fix. All have two restores. In the two that were traced, a member takes rows from the second log for right, although nobody had corrected them there.

- In 20866 others correct the circle before her writes are back, so she does not give way to them. She then puts back a reference that a lost delete had nulled.
  It was tried to have her give way at once on the rows that she has just as the log had them. That mended this seed, but two of 960 others then differed, and one had lost a row (30137, 30363). It was taken out.
- In 20514 she sets aside a row that had come back, in about half of the runs. Its content is kept, with its updates as conflicts.
  It was tried to mark her rows as uncorrected whenever another member had given writes back, and then to have her set no row aside. That mended this seed. But nothing in a log says that a correction is over, and 89 of 1,217 histories with two restores then differed. It was taken out.
- In 30189 a write loses that had applied, and the conflicts differ. It was not traced.

**Tests.** In `attacks/restart_order.rs`, `a_conflict_that_had_been_restored_is_not_left_behind_when_a_row_is_in_the_restores_way` and `a_lost_write_takes_its_unique_value_again_although_a_new_write_has_deleted_from_its_table` failed without their fixes.
So did the seeds that three tests of `restart_histories.rs` now name. There `a_member_who_had_read_only_an_uncorrected_log_does_not_undo_a_correction` and `a_member_whose_rows_are_from_an_uncorrected_log_sets_aside_no_row_that_is_right` are expected to fail. `RESTART_SEEDS=FIRST..END` runs other seeds.

**Cost.** A few more records in a folder during a restart. A giver reads a circle's whole table for each row that she gives back to it, if it has a unique index and a row in dispute. That was not timed.
If the member who had yet to correct never returns after a second restore, a row that had been dismissed can stay.
