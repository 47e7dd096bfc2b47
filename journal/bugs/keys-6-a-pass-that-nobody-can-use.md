# keys-6: a pass that nobody could use kept a used code's key in use

Status: fixed.

**How it showed.** An invited person was added to a circle with a pass, and her invite was cancelled or expired. From then on no device that joined with a code [opened a new epoch](admitted-bb-a-used-code-opens-kept-wraps.md) there.

**Cause.** That opening waits while a pass is out. She stayed listed with hers for good.

**Fix.** Only the pass of someone who can still enter counts.

**Test.** `a_pass_whose_invite_was_cancelled_does_not_keep_a_used_links_key_in_use`, in `attacks/shutting_out.rs`.

**Cost.** None.

**Attacked.** It held when the pass was still out at the join, and then ended in each of four ways: the code was cancelled, or its user joined and was revoked, was removed, or entered. Those are staged in the test after it.
Only read: someone who has joined and never shows her pass keeps the key in use until a manager removes her.
