# After a reset of the store, a device has no rows until it has read the log again

Status: open.

**How it shows.** An admin gives up one of the store's keys. A device that had the key erases its synced rows and starts again from the log's first entry. In the test a query then returns no rows, and no error.
By reading, the app then sees the store's earlier states until the replay ends, and a write is judged by those. If the device loads a checkpoint instead, SQL fails as `StoreReloading` meanwhile. Only a circle is promised to be out of use like that.

**Cause.** `replay_store` (`sync/receive/writes.rs`) works in the database in use. A staging copy can import the store's checkpoints and fold circles' writes, but the store's own writes come only in blocks, which are folded in place.

**Why it is open.** No fix has been built. One must download the store's writes as it does a circle's tail, which needs a new message, and fold them in a staging copy. Refusing SQL until the replay has ended would
replace the wrong answer by the broken promise.

**Test.** `a_device_can_be_used_while_it_reads_the_store_again_after_a_reset`, in `crates/circlestore/tests/attacks/last_copies.rs`, is expected to fail.
