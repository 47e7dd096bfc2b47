# forgot-12: while a removal waits at the gate, a stranger can read a new write and an old one can be lost

Status: fixed by [resuming](../resume.md), within limit C. A device that had read the removal is in doubt until a person has seen the newcomers. A scene in `circlestore-sim/src/restoring/scenes.rs` stages it. The rest of this page is about restarts, which are deleted.

**How it shows.** It was staged in an attack on [forgot-11](forgot-11-an-admin-in-the-circle-erases-it.md). A restore loses a manager's removal, and he adds a stranger.
The remover returns while the gate waits for another manager, who had not read the removal. The remover's device gives it back, but its removal of the stranger waits. Its sync ends with `RelayRestored`.

- The other manager returns and writes before the remover connects again. The stranger reads that write.
- Or the restart is ended without him. A third member's write, which only the remover could give back, is then missing from the store.

**Cause.** A device tells the gate to stop waiting for it once its removal is held back, so that two managers do not wait for each other. It also gives back no write until the removal has applied.

**Fix.** An admin's removal waited only because of the attempts for [forgot-6](forgot-6-putting-out-a-newcomer-erases-a-circle.md) and forgot-11. Both are undone, so it passes the gate again (`removals` in `sync/restart/absent.rs`).

**Cost.** Those two bugs are open again.

**What remains.** Both cases, if the remover is a manager and no admin. They do not depend on those attempts. No fix was built.

**What to do.** Keep the managers' devices connected until each has finished a sync, and only then end the restart. Check each circle's members.

**Tests.** In `crates/circlestore/tests/attacks/restart_removed_managers.rs`. `an_admin_puts_her_out_before_an_awaited_manager_writes`, `an_admin_who_must_put_her_out_gives_writes_back_while_a_manager_is_awaited`
and the test after each failed without the fix. `so_does_another_manager` and `another_manager_gives_them_back_too` are expected to fail. Only its author has tried the fix.
