# phone-1: after a reset or a restart, an honest device's write ended with no verdict

Status: fixed.

**How it showed.** A device that was never copied had a write saved, and then loaded a checkpoint past it. The write had applied, but ended `saved` with `NoVerdict`. The relay was honest. One of three things had happened before:

- After a reset, the device had read the store again from a checkpoint that was older than its latest write.
- It had come back after a restart had ended, loaded a checkpoint, and then given back a write of its own.
- It had come back in the same way, and the checkpoint held a queued write that another device had given back.

**Cause.** Since [admitted-u](admitted-u-a-dropped-write-passes-for-applied.md), a device works out how many of its writes a checkpoint should hold. It starts from the last state that it loaded, and adds each write that leaves its outbox.
In the first two cases a write reached the state without leaving the outbox. In the third it was counted twice.

**Fix.** The device does not start from a state that is behind its latest finished write. It starts afresh when it folds a write of its own that was given back, and when it finishes one that the log already had (`start_from_state` in `sync/receive/expected_writes.rs`).

**Tests.** The three in `crates/circlestore/tests/attacks/loaded_verdicts.rs`. Each failed before the fix.

**Cost.** None.

**Attacked.** By reading only, for a fresh start that would hide a dropped write. None is made while a counted write still waits for its verdict. Nothing was found.
