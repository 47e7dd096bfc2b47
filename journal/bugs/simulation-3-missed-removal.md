# A copy that took its new id early could miss a removal

Status: fixed.

**How it showed.** A backup from the middle of a change of id was restored after the old id had been revoked. A circle that its user had left stayed `reloading`, and its outbox stopped for good.

**Cause.** A relay left out the circles that a user had left before the new id enrolled, and the revoked id had not been told of the removal either.

**Fix.** Since 394e5ea9 `Rosters::visible_rosters` goes by the enrolment of the device's first id.

**Test.** `a_copy_whose_old_id_is_revoked_learns_of_a_removal_from_before_its_new_one`, in the simulation's `regressions/copies.rs`. It fails with the fix undone.

**Cost.** A copy may be sent a few more rosters.

**Attacked.** The attack ran backups taken after a copy's sync was killed at 10 to 190 ms, then a removal and a revocation of the old id. The circle went, and nothing stayed pending. Whether a kill fell within the change of id was not checked.
