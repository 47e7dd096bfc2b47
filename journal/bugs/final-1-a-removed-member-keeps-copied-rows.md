# final-1: a removed member keeps others' rows that her lost write had copied

Status: fixed.

**How it showed.** Ben writes a row. In the lost part of a log, Cleo moves it into a circle or undoes its deletion there, and is then removed.
After the restart her device listed the whole row in `circlestore_voided_rows`. That breaks P51: a rejected move or restore keeps only keys.

**Cause.** It came with [the fix of keys-7](keys-7-a-removed-members-lost-writes.md), which took every write that she had signed for her own work, except restated rows. A move or an undo carries whole rows, whoever wrote them.

**Fix.** Only plain edits are listed (`sync/restart/own_writes.rs`). An undo or a restore of a row that is larger than a write ends with updates that fill it in.
Those passed for plain edits unless the row had over 8 MiB. In format 6 they now always have the purpose `Refill`, which readers already know.
To recognise them by the undo's first write was tried, and failed: a device has no room to keep both.

**Tests.** In `attacks/restart_gaps.rs`: `a_removed_member_keeps_no_row_that_her_lost_write_had_only_copied` and `a_removed_member_keeps_no_value_that_her_lost_undo_had_filled_in`.
Both failed without the fix.

**Cost.** Her lost moves, undos and restores are not listed, even if the rows were her own. They are erased, as they were before the fix of keys-7. A move out of the store [is listed again](lastcopy-5-another-device-deletes-the-moved-row.md), since every user could read its rows.
A rejected refill keeps no values in the outbox, like any rejected restore. That now holds for rows of 2 to 8 MiB too. No format changes.

**Limits.** These were read, and not staged. Rows that her app copies by SQL, or writes back by `voided restore`, are plain edits and count as hers, as they do in a rejected write.
So do updates that filled a row in before this fix, or in format 5.

**Attacked.** By someone who had not written the fix. Six edits of another user's row were staged, each once as a lost write and once as a rejected one: a change of key that cascades, two updates, an upsert, a `REPLACE` and a delete.
The lost one never left her more of his values than the rejected one (`a_removed_member_keeps_no_more_of_a_row_from_her_lost_edit_than_from_a_rejected_one`).
A change of key is a delete and an insert, so both leave her the whole row, with the children that it cascades to. The others leave her only his keys.
