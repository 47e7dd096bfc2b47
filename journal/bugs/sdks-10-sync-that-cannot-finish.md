# sdks-10: a sync that could not finish froze the device

Status: fixed.

**How it showed.** In Node, going offline waited for a sync, and every read waited behind that. A sync with no timeout never ended while a budget held a write back.

**Cause.** A native sync could not be interrupted, and a spent budget counted as progress.

**Fix.** Going offline or closing raises an `Interrupt`, which ends the syncs under way. `Syncer::obstacle` reports a spent budget, so a sync fails as `OverBudget` after two seconds.

**Test.** "going offline ends a sync that is waiting for a relay" and "a sync fails by name when a budget stops all progress", in `truthful.test.js`.

**Cost.** An app that closes without awaiting its sync no longer has that sync finished. Closing still waits for an audit.

**Attacked.** An `Interrupt`, a timeout and closing all waited while the syncer was waiting for another connection's write. That is mended with [sdks-4](sdks-4-reads-behind-another-connection.md).
