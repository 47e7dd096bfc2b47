# undone-1: an undo brought back a row that an undo which it had not read had brought back already

Status: fixed.

**How it showed.** Two people undid one delete, and one of them was offline. The other then moved the row. When the first synced, the row was in both audiences. A deleted row and a nulled reference came back in the same way.
So they did if one device undid twice while its first undo had no verdict. That breaks P10 and P33. It is what the first fix of [tools-1](tools-1-a-repeated-undo-brings-a-row-back-again.md) had left.

**Cause.** An undo looked for earlier ones only when it was made, and only among the writes that its device had folded.

**Fix.** No reader needs to judge this. The writer makes sure of it, as it does for a spanning write, so the fold, the digests and the checkpoints are as they were.

- An undo counts what its device's undecided undos bring back as having come back, and loses with them if they lose.
- Each write of an undo waits until its device has caught up and its earlier writes are decided (`plan_undo` in `sync/send/plan.rs`). It goes out withdrawn if the records of tools-1 show that one of its rows, or one of its references, has come back since it was made.
- Otherwise it has a guard, by which the relay refuses it if another undo has been logged meanwhile. The device then reads that, and looks again. In a circle the guard fails on any write, and earns a turn. The store has no turns, so there an undo's summary has a tag of its own, and the guard names only that.
- After a rewind a write's position says nothing of what its device had read, so all the records since its delete count ([undone-3](undone-3-a-restart-withdrew-an-undo.md)).
- A loader takes these records from a circle's checkpoint also for a table with a write rule. No row is inserted from them.

**Tests.** `attacks/repeated_undos.rs` has a move, a delete and a nulling, each in the store and in a circle. The second undo is made offline, is overtaken on its way, meets the first in a checkpoint or on a restored relay, or is made on the same device. Those five tests failed without the fix.
So did `a_device_that_passes_over_an_undo_in_a_table_with_a_write_rule_does_not_repeat_it`, in `rows/tests/fold/undeleting.rs`. They replace a test that folded the late write directly. A member who skips the guard can still do that, as she can insert the row by hand.
A first version compared only keys. Seed 646 of the simulation showed that it withdrew the undo of another row with the same key, which is now `an_undo_applies_behind_one_that_has_brought_back_another_row_with_its_key`.

**Cost.**

- An undo's writes go out one to a round trip, and only from a device that has caught up. Later writes wait behind them. The same holds for the parents that go ahead of a large restore.
- Format 6 allows one more tag in a summary, which makes draft 603. No existing log has it. A relay can tell which writes are undos.
- A write loses whole if one of its rows has come back meanwhile, or if its circle cannot be loaded when its turn comes. Two undos that set one reference used to apply both. The undo can be repeated.
- A member who keeps sending undos to the store can hold up another's, as she can a spanning write by sending no summaries. Her removal passes it ([undone-2](undone-2-failed-guards-held-up-a-revocation.md)).
- A false record in a circle's checkpoint now also keeps an undo from a table with a write rule. A full checkpoint could already do that, by leaving the deleted row out.

**Limits.** They are listed in tools-1. See also [undone-4](undone-4-a-migration-hid-the-first-undo.md).

**Attacked.** By someone who had not written the fix. It broke in three ways, which are undone-2, undone-3 and undone-4, and are fixed. Three more cases are staged as expected failures of tools-1: restated rows, an undo that is given back behind another, and a record that cannot be converted. They became undone-6, undone-7 and undone-5.
Staged, and held: an undo that is withdrawn whole can be repeated for its other rows, and an edit that built on it is kept as a conflict and can be restored. A device that is killed at each of the first seven steps of a sync does not withdraw its undo for its own rows.
While a circle cannot be loaded, an undo in the store and the writes behind it go out. The circle's own undo loses as `AnotherPartLost`, which the docs did not say, and can be repeated.
Only read: a circle that waits for a key takes that same path. The tag is only on the store's part, whose purpose every member reads anyway, and an undo's guard names only its own audience. So outsiders learn nothing new of a circle.
Format 5 has no tag, and its guard has the form that spanning writes already use. No program of version 5 was run, and no browser or SDK, which share this code.
A withdrawn undo cannot be repeated once its delete is older than the retention. That already held for one that lost as `DuplicateKey`.

The replaced test was checked too. `an_undo_that_was_made_before_another_was_read_loses` has its case on real devices, and also compares whole rows on three of them, the outcome and the conflicts. It fails if `plan_undo` is bypassed.
So it is as strict for every writer that runs this code. It does not ask that readers refuse the late write, so a device of version 5 can still send one to a store of format 5.
