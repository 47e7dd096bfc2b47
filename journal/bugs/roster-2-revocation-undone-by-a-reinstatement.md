# roster-2: a revocation ended applied, and an earlier reinstatement let its target back in

Status: fixed.

**Who found it.** Independent testing of membership and sending.

**How it showed.** An admin queued `reinstate` and then `revoke` of a suspended user. The revocation showed `applied`, and the user read later writes.

**Cause.** The urgent revocation passed the reinstatement, found her still suspended, and ended as changing nothing.

**Fix.** An item that would change nothing waits until all earlier roster changes have left the outbox, and is then judged again. One that changes something never waits. The same rule covers a pending replacement code.

**Test.** `a_revocation_is_not_undone_by_the_reinstatement_that_it_has_passed`, in `attacks/unchanged_items.rs`.

**Cost.** She is back in between the two entries, for about a round trip. The writes behind the revocation wait for it, as always.
