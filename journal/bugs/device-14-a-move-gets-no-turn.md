# A move could wait without bound while others kept writing

Status: fixed.

**How it showed.** A row that references the store was moved out of a circle in which another member kept writing. The move's guard failed at every try, and the device's later writes waited behind it.
It was found by attacking [folders-1](folders-1-a-guarded-write-on-a-slow-link.md).

**Cause.** Such a move also has a guard against the store's deletes. The relay took that for the mark of an author who is behind, and gave it no reservation. Nor could any reservation hold up deletes in the store.

**Fix.** A current author says so in that guard too (`StoreGuard::of_a_current_author`). If a delete in the store has failed the guard, the reservation also holds up deletes from the tables that it names (`to_reserve` in `sequencer/admission.rs`).

**Tests.** `a_move_gets_out_of_a_circle_in_which_another_member_keeps_writing`, in `crates/circlestore/tests/attacks/moves.rs`, and `a_guard_against_the_stores_deletes_gets_a_turn_which_holds_up_no_other_table`, in
`crates/circlestore-relay/tests/relay/reservations.rs`. Both fail without the fix.

**Cost.** A move's guard has one more tag, which an older relay ignores. A member who fails on purpose can hold up the store's deletes for a quarter of the time, and several members for half of it. No revocation or removal waits.

**Limits.** A guard that names 64 tables has no room for the tag, and gets no reservation.

**Attacked.** By reading only. A member who names every table, or several who take turns, get no more than the shares above, and a waiting author keeps her place in the queue.
One cost is not listed there: an outbox keeps its order, so a removal that its author has queued behind a delete waits with it, for at most one turn of 16 s.
