# `saved` returned for an item that no relay had

Status: fixed.

**How it showed.** A restored backup gave up an item as `unknown` without sending it. `wait_for` with `Milestone::Saved` returned it, and so did `saved` in every SDK, by the same rule.

**Cause.** Every final state counted as having reached the milestone, and the SDKs turned only `rejected` into an error.

**Fix.** `Milestone::is_reached_by`, which all of them wait by, fails as `DeviceCopied` for such an item. A wait for the verdict still returns it.

**Test.** `a_wait_for_an_item_to_be_saved_fails_if_it_is_given_up_as_unknown`, in `crates/circlestore/tests/attacks/outbox.rs`. It failed before the fix. No SDK has a test of its own.

**Cost.** The wait also fails for a write that went out withdrawn and has already ended as `unknown`, although its content is on the relays.

**Attacked.** The attack only read `Milestone::is_reached_by`. No fault seen.
