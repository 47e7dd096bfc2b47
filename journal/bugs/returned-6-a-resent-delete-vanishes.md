# returned-6: a resent delete vanishes

Status: fixed.

**Found by** independent testing of recoveries.

**How it showed.** Ben inserts a row and Cleo deletes it. Both writes are lost, and Cleo syncs first. The row is back everywhere, and nothing says so.

**Cause.** A delete that finds no row does nothing, since the row is normally gone for good.

**Fix.** A device that knows of others' missing writes flags the deletes that it made before the resume. Readers keep one that finds no row as the conflict `RowDeleted`, like an update, and restoring that deletes the row.

Waiting for Ben would hold up Cleo's outbox for as long as he is away. Withdrawing her write would take back its other changes. Deleting the row again by itself works only while her device is there to see it return.

**Test.** `a_delete_that_is_sent_before_its_rows_lost_insert_is_kept_as_a_conflict`.

**Cost.** A flag in format 8. Such a delete also leaves a conflict if someone else has deleted the row meanwhile.
