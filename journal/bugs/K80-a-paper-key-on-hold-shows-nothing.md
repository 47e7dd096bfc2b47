# K80: a paper key on hold shows no rows once the log has been trimmed

Status: open.

**Found by.** Reading the limits that the journal states.

**How it showed.** Cleo used her paper key after the log had been trimmed past her phone's revocation. She saw not even her own circle until an admin confirmed her. She then had everything.

**Cause.** A circle's fold needs the store's schema and reference history. Every checkpoint that is left has a key from after the revocation, which a device on hold must not get.

**Why it is open.** A relay would have to keep an older route for as long as anyone is on hold. A leaver who once printed a key stays so for ever, and dropped values would then outlast the retention. Nothing was built.

**Test.** The expected failure at the end of `attacks/paper_keys.rs`.
