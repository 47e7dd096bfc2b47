# manual-6: a relay heals from a mirror that lacks its newest batch

Status: fixed.

**Found by** independent testing of the operator's manual.

**How it showed.** The batch held a revocation, and the revoked user read on.

**Cause.** Only a later batch shows that one is missing, and an idle relay stored none.

**Fix.** After 0.2 s with no change, a relay stores an empty batch that confirms the last one. Waiting for that before each acknowledgement would double every write's time.

**Test.** `the_loss_of_the_last_change_of_a_relay_that_had_gone_idle_is_noticed`.

**Cost.** One more put for each pause in the writes. If the relay's disk is lost within those 0.2 s, and then that very object, the mirror looks like one that was rolled back.
