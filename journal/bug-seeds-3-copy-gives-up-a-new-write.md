# A restored backup gives up a new write while its circle waits for a key

Status: open.

**How it shows.** Seed 98032 at 394e5ea9. A device is restored from a backup, and writes to a circle before it has noticed that it is a copy. When it connects, the circle cannot be brought up to date,
because a dishonest member has withheld a key. The write ends as `unknown`, with `DeviceCopied`, although no other copy had it. Its content is kept as a conflict, and nothing applies twice.

**Cause.** A write that a copy takes along to its new id must name what the device's other ids have written to each of its audiences. The device learns that only by loading the circle (`shared_writes::may_be_logged`).

**Why it is open.** No fix was written. The write cannot wait for the key: the outbox is in order, and a reset that ends the wait would be queued behind it. A fix must let a device learn the other ids' hashes
without the circle's rows, which needs a new message.

**Test.** `a_restored_backups_new_write_applies_although_its_circle_waits_for_a_key`, in `crates/circlestore-sim/src/regressions/withheld_keys.rs`. It is expected to fail.
