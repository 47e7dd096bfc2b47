# defaults-2: a user on hold cannot be confirmed if she is alone in a circle

Status: fixed. Reproduced on the command line at ac38a5f5, with two admins and default settings.

**What happens.** The guide's steps for a stolen phone lock one of two admins out for good, although he has a paper key. Nothing that needs consent can be done again.

**How to see it.** Ada and Ben are admins. Ben has a paper key and a circle of his own.

1. Ada revokes his phone with `revoke --device`, which suspends it.
2. Ben joins with the paper key.
3. Ada runs `circle confirm ben --safety-number …`. It ends as `NeedsConsent`, and no proposal is logged.

Ben cannot consent to anything, since he is on hold. A plain user with two paper keys meets the same refusal. She can be confirmed once the unused key is revoked.

**Cause.** A confirmation revokes the user's other devices and paper keys. `others_ended_by` in `roster/store/decide.rs` asks whether a user keeps a way in only for `Revoke`.
So for `Confirm` it reports that she has nothing left, and `takes_a_circle` refuses.

**Fix.** A confirmation ends no user, since the confirmed device stays. The tests are in `attacks/suspension.rs`.
