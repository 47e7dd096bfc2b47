# known-18: a stolen phone made its owner's tablet erase his own circle

Status: partly fixed.

**Who found it.** Independent testing of the limits that the docs and the journal state.

**How it showed.** The phone revoked the tablet and the paper key. Only the thief then had the circle's keys.

**Cause.** A user's revocation of her own devices was final at once.

**Fix.** One that ends a paper key of hers only suspends, while some circle relies on her alone and another user is an admin who could reinstate it.
I first suspended her other devices in every such revocation. That broke the ordinary case, in which she revokes a lost phone and expects it to be wiped (`a_linked_device_reads_its_users_circles_until_it_alone_is_revoked`).

**Test.** `a_stolen_phone_only_suspends_its_owners_other_ways_into_her_own_circle`, in `attacks/last_keys.rs`.

**Cost.** Such a paper key stops working at once, but ends only once she adds `--destroy` or an admin consents.

**What is left.** A user who has no paper key is not protected. A thief can add `--destroy` too, or leave the circle with it. Stopping that would give every user's own circles an admin's veto.
That rest is known as L7, and has an expected failure in `attacks/thefts.rs`. Her own leave with `--destroy` is the same entry by the same phone, and must erase the circle on all her devices. While it does, narrowing the revocations further would stop no thief.
