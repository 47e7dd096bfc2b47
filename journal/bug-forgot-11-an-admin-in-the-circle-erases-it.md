# forgot-11: the device of an admin who was in a circle erased it by putting out a newcomer

Status: fixed.

**How it showed.** It was staged in an attack on [forgot-6](bug-forgot-6-putting-out-a-newcomer-erases-a-circle.md). An admin who is in the circle sends the removal of a newcomer.
While that is under way, the last other member removes the admin and leaves. All three changes applied, and the circle was erased.

**Cause.** Her device counted on her to stay, and sent the removal as if with `--destroy`. An admin's removal applies even after she is out.

**Fix.** The rule of forgot-6 holds for every admin (`relies_on_others` in `sync/restart/absent.rs`).

**Test.** `an_admin_who_is_removed_while_she_puts_a_newcomer_out_erases_no_circle`, in `crates/circlestore/tests/attacks/restart_removed_managers.rs`, failed without the fix. Only its author has tried it.

**Cost.** Availability. While a restart is open, her removal can wait at the gate as any manager's does, and her outbox waits behind it.
