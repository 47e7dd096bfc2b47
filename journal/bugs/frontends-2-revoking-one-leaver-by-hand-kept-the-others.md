# frontends-2: revoking one leaver by hand kept the others from coming back

Status: fixed.

**Found by.** Independent testing of clients and connectors.

**How it showed.** One run had suspended two people. After `revoke` of one, no file reinstated the other.

**Cause.** A run passed over any proposal with someone whom it may not reinstate.

**Fix.** That is decided for each person. Those who stay out are suspended again before the retraction. If that would be a 17th proposal, the run retracts nothing.

**Test.** `revoking_one_leaver_by_hand_does_not_keep_another_from_coming_back`.

**Cost.** None.
