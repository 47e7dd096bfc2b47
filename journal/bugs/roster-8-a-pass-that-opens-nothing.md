# roster-8: a second manager's add applied, and its pass opened nothing

Status: fixed.

**Who found it.** Independent testing of membership and sending.

**How it showed.** Two managers added one invited person. The second's pass failed as `NotPermitted`.

**Cause.** The second add counted as changing nothing, although its pass differed.

**Fix.** Such an add is rejected as `Superseded`. Logging it would have made the first manager's pass useless in its turn.

**Test.** `a_second_managers_add_is_rejected_if_its_pass_would_open_nothing`, in `attacks/unchanged_items.rs`.

**Cost.** To replace the pass, the second manager removes the person and adds her again.

**What is left.** An add that also changes something else is logged, and replaces the first pass.
