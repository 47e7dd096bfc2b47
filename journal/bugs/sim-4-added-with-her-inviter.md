# Someone who was added together with her inviter entered with neither a pass nor the key

Status: fixed.

**How it showed.** Seed 102799 at 394e5ea9. One add named an invited person and the admin who had invited her. She became a member without a pass, and was not given the
key. The checker, which held her to be outside, saw her get later keys.

**Cause.** Two places decided whether her place is barred. The one that lists the wraps looked at the circle before the add. The one that applies the add looked
afterwards, when the inviter was a member.

**Fix.** Both call `CircleRoster::barred_by_add`, which looks at the circle before the add. She needs her pass.

**Test.** `someone_who_is_added_together_with_her_inviter_still_needs_her_pass`, in `crates/circlestore-sim/src/regressions/rights.rs`.

**Cost.** It changes a rule of rosters. Passes are new in version 6, so no older log is affected.

**Attacked.** By reading only: the wraps and the roster now ask one function, before the add, also for a user who already has a place. Nothing was found.
