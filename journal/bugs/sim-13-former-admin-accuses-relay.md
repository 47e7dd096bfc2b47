# sim-13: a former admin who was added to a circle accused an honest relay

Status: fixed.

**How it showed.** An admin was stood down, and was later added to a circle. Her device read a snapshot of the store's roster and the add in one batch of messages, and failed with `RelayTampered` (seed 3620 at e911abe3).

**Cause.** She still had that circle's roster from her time as an admin. The relay sent it again from its start, and the device passed over the changes that it had, before it applied any of the batch. The snapshot, earlier in
the batch, then made it drop the roster. So the add met no circle.

**Fix.** A message that repeats a circle's change is looked at only after the messages before it have been applied (`Syncer::handle`).

**Test.** `a_former_admin_enters_a_circle_whose_roster_she_drops_in_the_same_batch_of_messages`, in the simulation's `regressions/returns.rs`, failed before the fix.

**Cost.** Such a batch takes more than one transaction.

**Attacked.** By reading only. Nothing was found.
