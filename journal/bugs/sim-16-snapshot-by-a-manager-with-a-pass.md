# sim-16: a manager who had entered with a pass signed a snapshot that new devices refused

Status: fixed.

**How it showed.** Someone was added to a circle as a plain member while she was still invited, and so needed a pass. She was made a manager before she had entered with it. Her device then signed a snapshot of the circle's roster.
A device that was sent that snapshot failed with `RelayTampered`, and could not sync (seed 203209 at 88e17fa0). Everyone was honest.

**Cause.** The relay and the readers disagreed on what appoints a manager. A reader takes a pass for an appointment only from an add of managers that it has not yet read.
The relay also took it from a snapshot, which lists plain members' passes too. And it took it from an add that came before the user was last stood down, which a device that has seen that does not count.

**Fix.** The relay counts the showing of a pass only if an add of managers has made that pass since she was last stood down (`takes_appointment` in `roster/snapshot/archive.rs`).

**Tests.** `a_manager_who_entered_with_a_plain_members_pass_signs_no_snapshot_that_a_newcomer_would_refuse`, in `crates/circlestore-sim/src/regressions/snapshots.rs`, fails without the first half of the fix.
`someone_who_enters_with_a_pass_signs_only_if_every_reader_can_follow_her_line`, in the protocol's `snapshots.rs`, tries every sequence of three roles, and fails without the second.

**Cost.** No format changes. Such a manager signs no snapshots, as an heir signs none. A snapshot that one has signed already stays unreadable to newcomers until an appointed manager signs the next.

**Attacked.** By reading only. Nothing was found.
