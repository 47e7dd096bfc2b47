# roster-12: a restored phone accused an honest relay over a spared paper key

Status: fixed.

**Who found it.** Independent testing of membership and sending.

**How it showed.** A revocation had suspended an admin's phone and spared his senior paper key. A backup that held it pending failed each sync with `RelayTampered`.

**Cause.** Any named key that was still live passed for proof that the entry was not in the log.

**Fix.** A senior paper key is no such proof, if the revocation named anything else (`roster/contradictions.rs`).

**Test.** `the_rosters_do_not_contradict_a_suspension_that_has_spared_a_senior_paper_key`, in `attacks/suspension.rs`.

**Cost.** None.
