# While a restart is open, a dishonest member can pass new entries off as lost ones

Status: fixed by [resuming](../resume.md). Nothing is given back, restated, corrected or handed over any more. The rest of this page is about restarts, which are deleted.

**How it shows.** [The list](../../docs/internals/security/relays.md#restarts) has six ways. A member can write to a closed circle, or give back what a revoked device has only just signed. An admin could claim to have restated
writes that a device had yet to make, which silenced that device for good. Each needs a modified program.

**Cause.** The lost log was the only evidence of what it held. Nothing tells an entry that was in it from one that is signed now.

**What is fixed.** A device that reads a claim beyond its latest write numbers its next ones past it (`sync/restart/covered.rs`). Relays refuse a claim so high that it would leave no numbers.
Only the writes that were queued before the device read the claim are still hit. They are rejected as `Superseded` and keep their content, or end as `saved` with `NoVerdict` if they had been signed.

**Why the others stay.** For each there is an honest history in which relays and readers are sent the same entries, and in which the entry must come back.

| the entry | the honest history |
| --- | --- |
| a write that is given back as lost, or ahead of an earlier one | It had lost. The earlier one was to another audience, or was rejected. |
| a revoked device's write | It was saved before the revocation, and only a plain member had read it. |
| a write to a closed circle | It was saved, and the circle was closed afterwards. |
| a join with an expired code | The code was used in time, and only that member had read the join. |
| an entry that a relay had refused | A relay had taken it. |

Leaving these to admins and managers would lose those honest entries, in order to stop an attack that needs a modified program and an open restart. Receipts that relays sign would tell the two apart. They were not built:
every entry would carry one to every reader, and the entries that devices have kept so far have none. Ending the restart ends all five.

**Tests.** `an_admin_cannot_silence_a_device_by_claiming_to_restate_writes_that_it_has_yet_to_make`, in `attacks/restart_gaps.rs`, failed without the fix. Five there are expected to fail, one for each of the other ways.

**Cost.** None. The bound is a rule of relays alone, so old logs replay as before.

**Attacked.** The fix by reading only, which found nothing. Each of the five other ways was made to happen. An expired code works only until an admin's device has connected and cancelled it.
