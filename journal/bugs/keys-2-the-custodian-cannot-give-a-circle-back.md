# The custodian could not give a circle back to a member who had new keys

Status: fixed.

**How it showed.** An admin removed a circle's last member, who then used a replacement code. The custodian's add ended as `KeysChanged`, and the removal that it asks for as `NotPermitted`.

**Cause.** Only a manager's removal cleared the doubt about the new keys, and the custodian is none.

**Fix.** From format 6 on, a custodian who is a circle's only member may remove others from it, and that counts as a manager's.

**Test.** `the_custodian_can_give_a_circle_back_to_a_member_whom_an_admin_removed_and_who_has_new_keys`, in `attacks/shutting_out.rs`.

**Cost.** A rule of format 6 allows more.

**Left as it is.** By reading, a circle that has only the custodian holds back the reference history until she adds a member. Treating it as deserted would drop what she needs to replay it, which is what she is for.
[The guide](../../docs/guide/catching-up.md) now gives that remedy.

**Attacked.** By reading only, and it held: the right ends as soon as the circle has another member.
