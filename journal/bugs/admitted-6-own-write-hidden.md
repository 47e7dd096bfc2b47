# A device did not see its own write to the store while a circle reloaded

Status: fixed.

**How it showed.** A write added one to a count in the store, and a note to a circle. While the circle reloaded, the count showed its old value. The app added one again, and two increments counted as one.

**Cause.** A queued write was left out of view whole if any of its circles was not ready.

**Fix.** Since 394e5ea9 a reloading circle hides only its own part (`audiences_in_view` in `storage/rebase.rs`), and the write waits for the circle before it is sent. That commit also took the excuse out of
`deploy/trial/devices/judge.py` and `docs/guide/writes.md`. One sentence in `docs/internals/reliability.md` still said that the judge allowed it, and has been corrected.

**Test.** `a_queued_spanning_write_stays_in_the_stores_tables_while_its_circle_reloads`, in the simulation's `regressions/withheld_keys.rs`. It fails with the fix undone.

**Cost.** None.

**Attacked.** The attack ran 60 increments, with a queued spanning write, during a slow reload of a trimmed store and circle, plain and encrypted, with and without kills. The count was right at every step.
