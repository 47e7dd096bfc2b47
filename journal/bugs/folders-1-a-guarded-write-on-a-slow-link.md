# A guarded delete could wait without bound while others kept writing

Status: fixed.

**How it showed.** A spanning write that deletes in a circle has a guard, which any other write to that circle fails. Over a link whose round trip took 3 s, such a write never got into a busy circle, and the device's later writes waited behind it.

**Cause.** A failed guard earns a reservation, in which others' writes to the circle wait. That lasted 2 s at most. A device that had not tried for 3 s also lost its place, and began again with 250 ms.

**Fix.** The relay notes how far apart a device's tries are. Its reservations go on doubling up to twice that, and 16 s at most, and it keeps its place for 16 s (`sequencer/guard_reservations.rs`). A device gives up
a connection on which an answer takes 10 s, so no slower link works at all.

**Test.** `a_guarded_write_gets_into_a_busy_circle_over_a_link_whose_round_trip_takes_seconds`, in `crates/circlestore-relay/tests/relay/reservations.rs`. It fails without the fix.

**Cost.** Others' writes to a circle wait for one round trip of a slow device. A member who fails on purpose, and paces her tries, can hold her circle for 16 s at a time, where it was 2 s. That is still at most a quarter of the time.

**What this does not change.** A backlog of guarded writes to a busy circle drains slowly, since each needs the verdict on the one before and then a reservation. Each gets its turn, so the wait has a bound.

**Attacked.** A move of a row that references the store got no reservation at all, on any link: see [device-14](device-14-a-move-gets-no-turn.md). By reading, paced tries still hold a circle for a quarter of the time at most.
