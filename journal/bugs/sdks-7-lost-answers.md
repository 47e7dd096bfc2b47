# sdks-7: a call whose answer died with the owning tab applied twice, or failed although it had applied

Status: fixed.

**How it showed.** A local insert made two rows, a local transaction was reported as rolled back, an undo failed, an invite was made twice, and a custodian got a key that nobody saw. `dismiss` and `declareLocal` gave wrong answers too.

**Cause.** Only a commit with an outbox item left a receipt, and a receipt could not hold a code.

**Fix.** Every commit that has written leaves a receipt, with what its answer needs. That is encrypted with a secret which the calling tab makes for each request and never stores. So a receipt holds no usable code, and no rows that a purge could miss.

**Test.** The tests in `tabs.test.js` whose names speak of an answer that died.

**Cost.** The receipt's encoding changed, within folder format 6. Each request between tabs is 36 bytes longer.

**Attacked.** The receipts of each kind of request were followed through a hand-over, by reading only. Nothing was found.
