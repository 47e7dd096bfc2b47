# K68: outboxes say `applied` of lost writes until the restart

Status: fixed.

**Found by** reading the journal of resuming.

**How it showed.** While a store was stopped, a write beyond the backup still showed as `applied`.

**Cause.** Only an admin's signed resume made a device doubt a verdict, since a relay's word must change nothing.

**Fix.** A relay's word now changes what is shown, and nothing else. Writes beyond its log show as `pending` until a relay welcomes the device or it follows a resume (`sync/recovery/stopped_writes.rs`). A dishonest relay gains nothing: no app repeats a pending write, and the device sends none again for this.

**Test.** `a_write_that_a_stopped_store_lacks_is_pending_until_a_relay_has_it_again`, in `attacks/resuming.rs`.

**Cost.** None.
