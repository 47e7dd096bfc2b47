# givers-2: a revoked manager erased a circle behind the gate, by removing a member whose add was lost

Status: fixed.

**How it showed.** The backup had a circle with only Ann in it. In the lost part she added Bea, who wrote a note, and then Ann was revoked. While the restart was giving those changes back, Ann's stolen phone removed Bea.
If it did so before the add was back, the add was superseded, and Bea's device erased the note. If it did so afterwards, her device only listed the note as voided.

**Cause.** [The gate](retry-3-all-who-stay-are-out.md) held back only the removal of a member whom the backup had.

**Fix.** While a circle takes no write, the gate holds back each new removal that names anyone else, whether or not she is a member (`Rosters::counts_on_those_who_stay`). An admin's `--destroy` and a revocation still pass.

**Test.** `a_revoked_phone_does_not_erase_a_circle_by_removing_a_member_whose_add_is_lost`, in `attacks/restored_members.rs`, failed without the fix. Only its author has tried it.

**Cost.** A manager's removal of someone who was added since the restore now waits too. The circle takes no write meanwhile.

**Attacked.** By reading only. A removal that is given back is exempt, so two awaited managers cannot wait for each other with one. Nothing was found.
