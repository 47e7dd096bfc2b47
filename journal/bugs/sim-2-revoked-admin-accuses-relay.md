# A revoked device accused an honest relay, and kept its rows

Status: fixed.

**How it showed.** Seed 142830 at 394e5ea9. A device's user became an admin while it was away, and it was then revoked. It stopped with `RelayTampered` on a write to one
of its circles.

**Cause.** A new admin was sent every circle's roster from the start, even one that she had as a member. That means a snapshot, and a revoked device is sent no circle's
snapshot. So it got the circle's writes without the roster changes that they rest on.

**Fix.** A member who becomes an admin is sent her circles' rosters from her cursor on (`Rosters::visible_rosters`).

**Test.** `a_revoked_device_whose_user_became_an_admin_while_it_was_away_accuses_nobody`, in `crates/circlestore-sim/src/regressions/snapshots.rs`.

**Cost.** None. A new admin is sent less.

**Attacked.** By reading only: the new admin's cursor is trusted on the same condition as a member's, also after a removal and after a replacement code. Nothing was found.
