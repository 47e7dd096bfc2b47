# codes-3: a join with a replacement code could not be finished after a snapshot

Status: fixed.

**How it showed.** The join was killed after the relay had saved it. The log was trimmed, and a snapshot forgot the used code. The join then failed with `InviteEnded`, although this was its user's only device.

**Cause.** Since [retry-1](retry-1-a-join-as-another-user.md), a device's signatures must show that it has used a code which the roster lacks. No signature is kept for a replacement code.

**Fix.** Such a code passes if the device came by a replacement code that the roster has forgotten (`StoreRoster::has_forgotten_replacement_of`).

**Test.** `so_is_a_join_with_a_replacement_code_that_a_snapshot_has_forgotten`, in `attacks/second_joins.rs`, fails without the fix.

**Cost.** In that folder, another user's replacement code that the log lacks also finishes the first join.

**Attacked.** Staged in `a_forgotten_code_of_one_kind_lets_no_other_users_code_finish_its_join`. Beyond that cost, no invite, link or replacement code of another user finished such a join.
The join still failed if the snapshot kept an earlier replacement code of the same user, which is [owed-5](owed-5-an-earlier-replacement-code.md).
