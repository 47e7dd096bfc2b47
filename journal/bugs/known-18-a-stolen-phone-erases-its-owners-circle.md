# known-18: a stolen phone made its owner's tablet erase his own circle

Status: fixed for a revocation without `--destroy`.

**Who found it.** Independent testing of the limits that the docs and the journal state.

**How it showed.** The phone revoked the tablet and the paper key. Only the thief then had the circle's keys.

**Cause.** A user's revocation of her own devices was final at once.

**Fix.** It only suspends them while some circle relies on her alone, and another user is an admin who could reinstate them.

**Test.** `a_stolen_phone_only_suspends_its_owners_other_ways_into_her_own_circle`, in `attacks/last_keys.rs`.

**Cost.** Such a user's lost phone is shut out, and is not wiped until she adds `--destroy` or an admin consents.

**What is left.** A thief can add `--destroy` too, or leave the circle with it. Stopping that would give every user's own circles an admin's veto.
