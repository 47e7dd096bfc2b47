# A restored backup gave up a new write while its circle waited for a key

Status: partly fixed.

**How it showed.** Seed 98032 at 394e5ea9. A device was restored from a backup, and wrote to a circle before it had noticed that it was a copy. When it connected, the circle could not be brought up to date,
because a dishonest member had withheld a key. The write ended as `unknown`, with `DeviceCopied`, although no other copy had it. Its content was kept as a conflict, and nothing applied twice.

**Cause.** A write that a copy takes along to its new id must name what the device's other ids have written to each of its audiences. The device learnt that only by loading the circle.

**Fix.** An entry's author, id and sequence number are in the clear, so counting takes no key. The device keeps its ids' numbers when a circle leaves the view. It fetches the circle's later entries, adds its own ids' to
those numbers, and names the result (`sync/send/hidden_circles.rs`). If it finds the write itself among them, it withdraws it as before. A relay that hides an entry gains nothing: the write then names too little, and every reader refuses it.

**Tests.** The two `a_restored_backups_new_write_applies_…` in `crates/circlestore-sim/src/regressions/withheld_keys.rs`. Both fail without the fix.

**Cost.** Such a write, and those behind it, wait for one download of the circle's later writes.

**What remains.** The write still ends as `unknown`, with its content kept, in two cases.

- The log has been trimmed past where the device last had the circle. The numbers are then only in the chunks of a checkpoint, which it cannot load or cannot bring up to date. A relay could state them, but the device could not tell whether they count the write itself.
- The store has been restarted after a restore. Entries by other authors then add to an id's numbers, and the device does not count those.

`a_restored_backups_new_write_applies_although_the_log_of_its_unreadable_circle_has_been_trimmed`, in the same file, is expected to fail.

**Attacked.** By reading only. The aim was to have the device name the right hash without finding its write among the entries, so that the write applies twice.
A relay cannot get that by hiding, adding or reordering entries, since the hash covers each write's id in order. Nothing was found.
