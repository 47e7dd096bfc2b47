# After a reset of the store, a device had no rows until it had read the log again

Status: fixed.

**How it showed.** An admin gave up one of the store's keys. A device that had the key erased its synced rows and started again from the log's first entry. A query then returned no rows, and no error.
The app saw the store's earlier states until the replay ended, and a write was judged by those. If the device loaded a checkpoint instead, SQL failed as `StoreReloading` meanwhile. Only a circle is promised to be out of use like that.

**Cause.** The replay worked in the tables that the app was reading.

**Fix.** Only the cursors go back to the start (`sync/load/rereading.rs`). The device downloads checkpoints and blocks as a new one does, and keeps them on disk. Once they reach as far as the rows in view, one transaction
replaces those rows. Until then the app reads them and writes on top of them, as on a device that has yet to hear of the reset. That needs no new message. `reload` works in the same way, but still refuses writes.

**Tests.** Those in `crates/circlestore/tests/attacks/rereading.rs`, with and without a checkpoint. All but the one with a revocation fail without the fix.
A first version asked for its receipts only from the end of its downloads, and so could accuse the relay of having lost a saved write. One of the tests is for that.

**Cost.** The downloads take room beside the rows. The last step is one transaction in the database in use, so queries and commits wait for it, and a kill makes it start again. It takes as long as a first load, which is seconds for a large store.
A staging copy cannot take it, since folding the store's writes also changes the outbox.

**What this does not change.** The circles are `reloading` from the reset on. After a relay is [restored from a backup](../../docs/operating/restoring.md#limits) a device replays in the tables in use, and refuses queries and writes meanwhile ([rewind-1](rewind-1-old-rows-after-a-restore.md)).

**Attacked.** It held when the device was killed after each step, with a new write each time (`attacks/rereading.rs`). It held when the log was trimmed past its downloads, and when a backup from the middle came back and took a new id
(`crates/circlestore-sim/src/regressions/rereading.rs`). A reset during the replay of a restored log did show old rows: see rewind-1.
