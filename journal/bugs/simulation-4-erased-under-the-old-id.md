# A copy that was erased as it took its new id went on under the old one

Status: fixed.

**How it showed.** One transaction took a new id and read its revocation. The device said that it was revoked, and then connected again under its old id.

**Cause.** The keys in memory were not replaced if the seed on disk had been erased.

**Fix.** Since 394e5ea9 `Device::refresh_identity` takes whatever identity is on disk, erased or not.

**Test.** `a_copy_whose_new_id_is_revoked_before_it_takes_it_does_not_go_on_under_the_old_one`, in the simulation's `regressions/copies.rs`. It fails with the fix undone.

**Cost.** None.

**Attacked.** The attack ran the same with the user revoked. Each copy ended revoked, with no circle text in its files. The exact one-transaction order was not forced.
