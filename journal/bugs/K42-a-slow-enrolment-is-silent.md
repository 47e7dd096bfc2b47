# K42: the first `init` on a busy cluster failed as silent

Status: fixed. Found by a reading of the journal.

**How it showed.** The device left each relay after 1.5 s, and each try began the reads again.

**Cause.** A relay said nothing while it opened the store for an enrolment.

**Fix.** It says `Wait` meanwhile, for as long as a handshake may take.

**Test.** `a_newcomer_is_asked_to_wait_while_her_store_is_opened`.

**Cost.** A newcomer stays that long with a relay whose engine is stuck.
