# siege-4: a snapshot hid that a removed manager had added someone

Status: fixed.

**How it showed.** A restore lost a manager's removal, and he added a stranger. An honest manager, who had not read the removal, then signed a snapshot of the circle's roster.
The remover's device started from that. It put the manager out again, but not the stranger, who read its next write. That breaks P83. A manager's revoked phone could do the same.

**Cause.** The device welcomed everyone who was listed in a snapshot by someone welcome. But a snapshot does not say who has added whom.

**Fix.** A snapshot speaks only for those who came in after the last position at which someone unwelcome could have added them (`Absent::exposed_until`).
That is a manager whose removal was lost, a manager's device whose revocation was, or a manager whom one of those may have added.

**Tests.** In `crates/circlestore/tests/attacks/restart_lost_removals.rs`. `someone_whom_a_removed_manager_has_added_is_put_out_although_a_snapshot_hides_the_add` and `so_is_someone_whom_a_managers_revoked_phone_has_added` failed without the fix.
`she_stays_in_if_nobody_who_was_out_could_have_added_her` holds the other side.

**Cost.** Someone whom an honest manager has added in that time is put out too, if a snapshot hides the add. She must be added again.

**Attacked.** Staged: he leaves at the position of his lost removal, and a snapshot forgets him or the phone. Each got through: [forgot-4](forgot-4-a-snapshot-hides-that-a-manager-was-back.md).
Only read: an heir counts as a manager here, since each change to a circle first makes her one.

**Limits.** A member whom he has made a manager stays one, and is trusted as one, so she can add him again ([forgot-8](forgot-8-a-removed-managers-promotion-stays.md)). She could read the circle, and hand him its key, anyway.
