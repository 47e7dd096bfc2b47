# A restored backup gave up a new write while its circle waited for a key

Status: partly fixed.

**How it showed.** Seed 98032 at 394e5ea9. A device was restored from a backup, and wrote to a circle before it had noticed that it was a copy. When it connected, the circle could not be brought up to date,
because a dishonest member had withheld a key. The write ended as `unknown`, with `DeviceCopied`, although no other copy had it. Its content was kept as a conflict, and nothing applied twice.

**Cause.** A write that a copy takes along to its new id must name what the device's other ids have written to each of its audiences. The device learnt that only by loading the circle.

**Fix.** An entry's author, id and sequence number are in the clear, so counting takes no key. The device keeps its ids' numbers when a circle leaves the view. It fetches the circle's later entries, adds its own ids' to
those numbers, and names the result (`sync/send/hidden_circles.rs`). If it finds the write itself among them, it withdraws it as before. A relay that hides an entry gains nothing: the write then names too little, and every reader refuses it.

If the log has been trimmed past the kept numbers, the device downloads the circle's checkpoints, and reads the numbers in them without loading the rows (`PublishedNumbers` in `circlestore-rows`).
They must match the digest that the relay has stated, as in a load. Their times show whether they may count the write itself. After a restart of the store, the device also counts the writes that others have given back for its ids.

**Tests.** The three `a_restored_backups_new_write_applies_…` in `crates/circlestore-sim/src/regressions/withheld_keys.rs`, and the first two of `crates/circlestore/tests/attacks/unreadable_circles.rs`. All fail without the fix.
In the last of them a third copy has logged the write, and only a checkpoint shows that. It also fails if the checkpoint's times are not looked at.

**Cost.** Such a write, and those behind it, wait for one download of the circle's later writes, and of its checkpoints if the log has been trimmed.

**What remains.** The write still ends as `unknown`, with its content kept, in these cases.

- The log has been trimmed, and the device can read no checkpoint from which the log goes on. A relay could state the numbers, but the device could not tell whether they count the write itself.
  That would take a signed proof of each id's last write to each circle, which relays do not keep. To wait for the key instead would let one dishonest member hold up the whole outbox.
- The numbers reach the write's own sequence number, and have no time to tell the two writes apart. That is so for rows that were restated after a restart, and for a checkpoint if the write was made while the store was in format 5.

Seed 24110 at 8173b129 shows the first case with no key missing. Two devices had written to the circle. Its checkpoint had a false chunk key, and the relay had trimmed on the publisher's word.
The write there spans the store and that circle, and builds on one that is in doubt, so it could not have applied. It should have ended as `lost`. The store's numbers show that no other copy has logged it,
but a withdrawal is final only if every part names the other ids' writes. Nothing was built for that, since it would take a change of the protocol. The seed still fails.

**What was tried.** In the first case the write was made to wait for the key. The device's sync then timed out for as long as the key was withheld, also with a write to the store queued behind it, which applies at once today.
One member could so stop another's writes to every audience, and it was taken out.

`a_backups_new_write_applies_although_its_trimmed_circle_has_no_checkpoint_that_it_can_read`, in `unreadable_circles.rs`, is expected to fail.
So is `a_backups_new_write_is_not_given_up_although_its_circle_was_trimmed_for_a_false_checkpoint`, in the simulation's `regressions/checkpoints.rs`, which stages a false checkpoint and a write that spans the store and that circle. It is simpler than the seed, since only one device writes.

**Attacked.** By reading only, and before checkpoints and restarts were counted. The aim was to have the device name the right hash without finding its write among the entries, so that the write applies twice.
A relay cannot get that by hiding, adding or reordering entries, since the hash covers each write's id in order. Nothing was found.
The counting from checkpoints and after restarts was then read with the same aim, and nothing was found. A checkpoint's times are its publisher's word, as they are in a load.
