# records-2: a checkpoint's claim could block a restore for good

Status: fixed.

**How it showed.** An author deleted her row just after it had been set aside. A device that loaded a checkpoint past that could restore none of the rows that were set aside with it.
It was told to insert the row again, which under `write: author` only the author can do. Once every device had loaded such a checkpoint, nobody else could bring those rows back.

**Cause.** The fix of [promises-3](promises-3-move-meets-a-delete.md) refuses a restore that depends on a claim, and a claim lasts as long as the conflict.

**Fix.** An undo of the claimed write makes the device forget that write's claims. The next restore brings those rows back with the others, which is what that undo asks for. The error says so.
A false claim cannot escape this. A loader passes over a record whose write is no id, and an undo finds a claim under its id at any position.

**Tests.** `a_device_that_has_only_a_claim_restores_another_authors_row_once_that_delete_is_undone`, in `crates/circlestore-rows/tests/fold/undeleting.rs`, failed without the fix.
`a_false_claim_cannot_escape_an_undo_by_the_id_that_it_gives` is beside it, and `crates/circlestore/tests/attacks/moves.rs` has the case with whole devices.

**Cost.** Such an undo may queue a write with no changes. The device's own checkpoints no longer have those claims, so a restore on their loaders brings the rows back too.

**Attacked.** It held once the retention had passed, and for a claim with a time far ahead. One with an old time gave [third-2](third-2-a-claim-that-no-undo-finds.md).
