# roster-14: a confirmation did not wake the resting device that it revoked

Status: fixed.

**Who found it.** Independent testing of membership and sending.

**How it showed.** The device showed its rows until its next heartbeat.

**Cause.** The relay listed `Confirm` among the changes that end nobody.

**Fix.** It wakes the confirmed user's devices.

**Test.** `one_that_a_confirmation_of_its_rival_revokes_is_told`, in the relay's `resting.rs`.

**Cost.** None.
