# L25: a lost paper key, or a phone that was lost lately, counts as a circle's safe copy

Status: partly fixed.

**Found by.** Reading the limits that the docs state.

**How it showed.** Ben had a circle of his own, and had lost his paper key. A plain revocation of his phone, or his own sign-out, erased the circle. So did leaving it to a long silent member who had once printed a key.

**Cause.** A paper key always counted as keeping a circle's keys, although nothing ever shows that someone has it.

**Fix.** It counts only once it is used. Until then the revocation suspends, and the removal is `WouldDestroy`. Confirming the paper key's device revokes the suspended phone, which is a handover with proof.

That makes more depend on who has connected lately. A relay forgot that whenever it closed a store, after five to ten idle minutes. It now remembers for as long as it runs.

The custodian's paper key at first still counted for ever. It now becomes silent as a device does, a retention after it was printed, for removals and revocations alike.

**Test.** Those about paper keys and the custodian in `attacks/last_keys.rs`. The custodian's first test revoked twice and expected the second to be final. The test was wrong: a plain revocation never makes a suspension final, so it now reinstates in between.

**Cost.** The last phone of a user who has a circle of her own is suspended and not wiped, even if she has a paper key. Leaving a circle to an old custodian's key takes `--destroy`, although that key still opens it.

**What is left.** A phone that was lost less than a retention ago still counts, and so does a custodian's key that was printed and lost within one. Nobody can tell either from one that is merely away, and a removed device must erase its rows at once.
[Who keeps a circle's keys](../last-keys.md#a-phone-that-was-lost-lately) has that argument, and the options. The expected failure is `a_circle_outlasts_a_leave_just_after_its_other_members_phone_was_lost`.

**The simulation.** In seed 47 an admin's sign-out suspended her, and the other admin then stood down. The run ended with nobody to reinstate her, because it took her suspended phone for a running device and left her paper key unused. She now uses it, and the seed holds.
