# roster-3: a sign-out erased a circle after saying that it would not

Status: fixed.

**Who found it.** Independent testing of membership and sending.

**How it showed.** A circle's last member revoked her own phone. The command said that it only suspends, and the sync erased the circle.

**Cause.** Only an admin could suspend, and the check left out the author's own devices.

**Fix.** Every revocation without `--destroy` is checked by the devices that it ends. From format 8 any user can suspend her own devices, so the sign-out is a suspension. A revocation that cannot suspend is `WouldDestroy`, and the command says which it expects.
My first fix rejected the sign-out. But someone who hands in her phone may never see that, and the phone would have stayed live.

**Test.** `a_sign_out_that_crosses_the_other_members_leave_only_suspends` and `an_admin_who_signs_out_with_a_circles_last_keys_is_only_suspended`, in `attacks/last_keys.rs`.

**Cost.** The rule `users_suspend_their_own`. The phone keeps its files until an admin decides.
