# A restored backup gave up a new write while its circle waited for a key

Status: fixed, up to a limit that [the security model](../../docs/internals/security/devices.md#stolen-restored-and-copied-devices) states.

**How it showed.** Seed 98032 at 394e5ea9. A device was restored from a backup, and wrote to a circle before it had noticed that it was a copy. When it connected, the circle could not be brought up to date,
because a dishonest member had withheld a key. The write ended as `unknown`, with `DeviceCopied`, although no other copy had it. Its content was kept as a conflict, and nothing applied twice.

**Cause.** A write that a copy takes along to its new id must name what the device's other ids have written to each of its audiences. The device learnt that only by loading the circle.

**Fix.** An entry's author, id and sequence number are in the clear, so counting takes no key. The device keeps its ids' numbers when a circle leaves the view. It fetches the circle's later entries, adds its own ids' to
those numbers, and names the result (`sync/copies/hidden_circles.rs`). If it finds the write itself among them, it withdraws it as before. A relay that hides an entry gains nothing: the write then names too little, and every reader refuses it.

If the log has been trimmed past the kept numbers, the device downloads the circle's checkpoints, and reads the numbers in them without loading the rows (`PublishedNumbers` in `circlestore-rows`).
They must match the digest that the relay has stated, as in a load. Their times show whether they may count the write itself. After a restart of the store, the device also counts the writes that others have given back for its ids.

**Tests.** The three `a_restored_backups_new_write_applies_…` in `crates/circlestore-sim/src/regressions/withheld_keys.rs`, and the first two of `crates/circlestore/tests/attacks/unreadable_circles.rs`. All fail without the fix.
In the last of them a third copy has logged the write, and only a checkpoint shows that. It also fails if the checkpoint's times are not looked at.

**Cost.** Such a write, and those behind it, wait for one download of the circle's later writes, and of its checkpoints if the log has been trimmed.

**With no numbers at all.** The log may have been trimmed, with no checkpoint that the device can read. Seed 24110 at 8173b129 got there by a false checkpoint, and seed 1559 at 7a2b6cb9 by chunks that an honest relay
lacked for three seconds. The write was given up at once. There are two rules for this now.

- The write waits for the circle. If all that is queued is for that circle, it waits until the circle loads. Otherwise it waits 20 seconds, in which another member can answer the request for a key or a checkpoint.
- A write that spans the store and the circle goes out withdrawn, as any device's would. From format 7 only its store part must name the other ids' writes, since every reader sees that part. So it ends as `lost`, and can be restored.

The last two tests of `unreadable_circles.rs` and `a_backups_new_write_is_not_given_up_although_its_circle_was_trimmed_for_a_false_checkpoint` have these.

**The limit (K66), since lifted.** After that wait the write ended as `unknown`, with its content kept. So it does if the numbers have no time to tell two writes apart, as for rows that were restated after a restart of format 6, or a write of format 5.
The device cannot tell this history from one in which a third copy has logged the write and the relay hides that. Each way out costs more:

| option | cost |
| --- | --- |
| Wait without a bound (built, and taken out) | One member who withholds a key stops another's writes to every audience. |
| Let later writes pass | It breaks the order of a device's writes. |
| Have the relay state the hash, and the last id in it | Readers do not require ids to rise. So a relay with three copies can hide the write behind an older one, and have it applied twice. |
| Send it unnamed, and let readers compare times | A verdict would depend on the times in checkpoints, which no vouch covers. One member could make readers diverge. |
| Have relays keep every id | 8 bytes a write for ever. |

Now it goes by [the relay's list](../listed-writes.md) of the other ids' writes. The device cannot check that list, but readers do, since the write names its hash. The list has every id, so it cannot hide the write.
`a_write_that_waits_for_such_a_circle_does_not_stop_one_to_the_store` ended with `unknown` before, and now with `applied`.

**Attacked.** By reading only, and before checkpoints and restarts were counted. The aim was to have the device name the right hash without finding its write among the entries, so that the write applies twice.
A relay cannot get that by hiding, adding or reordering entries, since the hash covers each write's id in order. Nothing was found.
The counting from checkpoints and after restarts was then read with the same aim, and nothing was found. A checkpoint's times are its publisher's word, as they are in a load.
