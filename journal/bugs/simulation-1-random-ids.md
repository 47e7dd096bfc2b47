# After an undo, a restored backup applied a write twice, or gave up new ones

Status: fixed.

promises-2 is the same bug.

**How it showed.** After an undo of several writes, a restored backup applied a write a second time, or ended new writes as `DeviceCopied`.

**Cause.** An item's id hides the time at which it was made, and a copy tells by those times which writes no other copy has. Calls that queued several items gave all but one a random id.

**Fix.** Since 394e5ea9 every such call draws each id from the outbox's clock. Only a debug build checked that. Now `push_item`, through which every item enters the outbox, refuses an id that is not later than all before it, in every build.

**Tests.** `a_restored_backups_new_write_applies_although_the_original_has_queued_several_at_once`, in `crates/circlestore/tests/attacks/backups.rs`, and `an_id_is_refused_unless_it_is_later_than_all_before_it`, in `storage/outbox.rs`. Both fail with the fix undone.

**Cost.** Two ids are decrypted for each commit. The random ids that version 5 has already put in a queue or a log stay as they are.

**Attacked.** The attack ran backups from before and after an undo, a restore, a move and several adds, with increments around them. Each applied once, and none ended as DeviceCopied. Backups older than the retention were run only in the random histories.
