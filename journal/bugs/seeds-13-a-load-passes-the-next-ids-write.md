# seeds-13: a backup shows `unknown` for a write whose entry it has folded

Status: fixed.

**How it showed.** Seed 4669 at e96bb40f. A copy of a device was backed up while it was taking a new id, with a write to a circle queued. It logged that write under the new id, and then another to the same circle.
The backup was restored after the log had been trimmed. It showed the first write as `unknown`, with `DeviceCopied`.

**Cause.** By the trace and the code, the backup loads the store and replays the circle while it still has its old id. `CircleWork::fold` in `sync/load/work.rs` notes verdicts only for present and former ids.
Once it has the new id, it can only compare the circle's state with what it has sent, and the second write spoils that comparison.
The checker allows `unknown` only where a checkpoint of the same audience has passed the write, and was left so.

**Fix.** The load notes verdicts for the next id too. `sync/copies/early_verdicts.rs` keeps them until that id's receipts have come.
To finish the writes at once would count them under the old id, and ahead of earlier ones to the store. With this change alone, the seed holds at e96bb40f.

**What was left (K65).** A staging copy does not save these verdicts, because its record must keep the bytes of format 6. If the process ends in the middle of such a load, the writes that it had folded can still end as `unknown`.

**Second fix.** [The relay's lists](../listed-writes.md) replace those verdicts. They are on disk before the load begins. `a_backup_from_the_middle_of_a_change_of_id_gets_its_verdicts_however_often_it_is_killed`, in `copies_verdicts.rs`, has this.
