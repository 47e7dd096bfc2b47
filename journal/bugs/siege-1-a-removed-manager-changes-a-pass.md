# siege-1: after a restore, a removed manager came back by a place that had needed a pass

Status: fixed.

**How it showed.** It was staged in an attack on [late-1](late-1-a-removed-manager-returns-by-his-invite.md). A manager had made an invite, whose holder had a place in his circle. A restore lost his removal.
He removed the invited person and added her again, which gave the place a pass of his own. Once his removal was back, he joined with the invite, entered with that pass, and read the remover's later writes. That breaks P83.
If he did so just after the remover's device had rewound, he needed no pass.

**Cause.** The remover's device took any end of the place after its rewind for the showing of the pass that it knew.

**Fix.** It remembers the keys of that pass. The place's holder is welcome only if the restored log has made her wait for the same pass, or if a manager who is welcome has added her.
A place that waits for any other pass is removed at once, since whoever enters gets the circle's earlier keys too (`Absent::with_other_passes`).

**Tests.** In `crates/circlestore/tests/attacks/restart_invited.rs`. `nor_does_he_enter_later_with_a_pass_of_his_own` and the first test failed without the fix. The tests from `the_holder_of_an_invite_that_needs_no_pass_comes_in` on hold the other side.

**Attacked.** Only read, together with the pass rule of rewind-5. A pass counts from before the rewind only if both rosters continue the device's, and the place's holder must still be welcome. Nothing was found.

**Cost.** No format changes. From reading the code, a manager must add the invited person again if a snapshot hides the add that changed her pass, and someone who was out could have made that.
