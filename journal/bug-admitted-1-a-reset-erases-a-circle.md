# A reset erased a circle on every device

Status: fixed.

**How it showed.** A manager who was waiting for a key was advised to reset. That gave up every epoch that her device lacked, and the members who had the rows purged them.

**Cause.** A reset asked for no confirmation, and did not look at the keys again when it was sent. A reader purged its rows before it knew what it would get back. The simulation expected the loss.

**Fix.**

- A device copies an audience's rows and conflicts whenever it takes them out of view to read them again (`storage/held_over.rs`). It does so for every reload of a circle, since the reset may come in the middle of one.
  When the audience is back, it drops the copy, except for what a reset has taken away. That is listed in `circlestore_voided_rows`, and `voided restore` writes it back. Losing access erases it.
- A reset that would give up a key fails with `WouldDestroy` without `--destroy`. It gives up no key that has arrived since it was queued.
- `BadKey` no longer advises a reset.

With `--destroy`, a reset is not refused while an ask is unanswered. A member who withholds a key never answers, and that is what a reset is for.

**Tests.** `attacks/last_copies.rs`: the first five tests. The simulation's `check/last_copies.rs` fails if a device had a row that a reset has left nowhere.
Seeds 0 to 999 reach that check for only two rows, and it has not been seen to fail without the fix. The simulation needs more resets of keys that honest devices hold.

**Cost.** Each reload of a circle, and each reset of the store, writes the audience's rows once more, as JSON, and needs that much room until the load ends. The folder has one more table.
