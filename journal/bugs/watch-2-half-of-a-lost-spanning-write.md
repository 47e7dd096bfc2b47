# watch-2: half of a lost spanning write applies for good

Status: partly fixed. It remains as limit B of [resuming](../resume.md). `attacks/restored_histories.rs` tests it. The rest of this page is about restarts, which are deleted.

**How it showed.** A write to the store and a circle had applied in the lost part of a log. A member who had not read it came back first, with an unsent insert of the same key in the circle.
The write was then given back. Its store part applied, and its circle's part lost as `DuplicateKey` and became a conflict. Its author's outbox said `lost`, so she might make the store's half again.
That breaks P26 and P23. The promise check found it with seeds 7724, 7730 and 7733, and `--behind`.

**Cause.** An author tries a spanning write on her rows before she sends it, and withdraws it if a part would lose. A device that gave one back only guarded it.

**Fix.** If a circle has had a new write, the giver now does what the author did (`sync/restart/halves.rs`). It waits for the verdicts on what it has sent, tries the write on the confirmed rows, and sends it as withdrawn if a circle's part would lose.
The guard that it already had keeps another write from coming between. No format has changed.

**What remains.** That needs a giver who has all the parts that decide the write. If the restarting admin had read it and is outside the circle, she gives back the store's part first, and that applies. Seeds 7730 and 7733 were this case.
The circle's part can then still lose alone, and is kept as a conflict that can be restored. Two circles' parts that come back from different devices can part in the same way.

The gate now narrows that. A manager's device that it waits for, and that owes her circle a part of a spanning write, gives back its writes before it says `ChangesGivenBack`, and the gate lets those pass. The device says it earlier if it must wait for another, so two managers do not wait for each other.
New writes can then get between, as they can if no manager who had read the write has connected since the restore. Once the store's part has applied, the new write would have to lose after it had applied, or wait for a member who may never return.

**Tests.** `a_lost_spanning_write_loses_whole_if_a_new_write_has_taken_its_key_in_the_circle`, in `attacks/restart_gaps.rs`.
`a_lost_spanning_write_stays_whole_although_its_store_part_is_back_before_its_key_is_taken` is expected to fail.
In `attacks/restart_outcomes.rs`: `a_write_at_the_gate_does_not_get_between_the_parts_of_one_that_a_manager_gives_back` and `two_managers_with_writes_to_give_back_do_not_wait_for_each_other`.

**Cost.** In a circle that has had a new write, each spanning write that is given back with its store part takes a round trip of its own, and the giver's pending writes are taken off and put back for it.
The restarting device usually goes before any new write, and then pays nothing. None of that was timed.
A circle that is owed such a part stays shut while its manager's device reads the restored log and gives back its writes. If that device cannot finish, it stays so until the restart ends.

**Attacked.** By reading: a giver that had loaded a checkpoint past the new write had no mark of it, and did not try the write. It now does. `a_lost_spanning_write_loses_whole_although_its_giver_has_the_new_write_from_a_checkpoint`, in `attacks/restart_verdicts.rs`, fails without that. A giver loads a circle only if its relay says that it has trimmed it.
