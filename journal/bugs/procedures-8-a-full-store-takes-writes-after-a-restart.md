# procedures-8: a full store takes writes after its relay has been restarted

Status: fixed.

**Found by** independent testing of quotas.

**How it showed.** A full store's device had 10 MB pending. It synced 15 s after the relay's restart, and 9 or 10 MB were saved.

**Cause.** Only open stores are measured, once a second, and one with no size counted as empty. A store is opened just when its devices send what they have.
A size also outlived the store's closing and its quota's removal, while others could fill the store.

**Fix.** The writes and files of a store that has a quota and no size wait as `Busy`, and have it measured at once. A size that nothing keeps up to date is forgotten.
The wait ends after 10 s, since a cluster with no PostgreSQL primary cannot measure and must still take writes.
Measuring every store at the start was weighed. It scans thousands of idle stores, and still lets the first writes in.

**Test.** `suspend_and_fill_a_store` in `circlestore-cli/tests/rig/hosting.rs` now restarts the relays while the store is full.

**Cost.** The first write to such a store, after it has been opened, is tried again after 100 ms.
