# No new device could load a circle once the store had forgotten an invite that one of its adds rested on

Status: fixed.

**How it showed.** By reading, and then in a staged test. A manager added an invited person while she was offline. The add landed after that person had joined, in a
circle whose history began later still. Once a snapshot of the store had forgotten the invite, a new device of a member stopped with `RelayTampered`.

**Cause.** Whether an add with a pass lets someone in depends on who made her invite. An invite was kept only for circles whose history overlaps the time in which it was
unused. A newcomer therefore decided the add otherwise than those who had followed the log.

**Fix.** The store keeps an invite while a circle remembers an add that may have had a pass for its user (`CircleRoster::remembers_a_pass_of`).

**Test.** `a_newcomer_lists_a_member_whose_add_came_long_after_she_had_used_her_invite`, in `crates/circlestore-sim/src/regressions/snapshots.rs`.

**Cost.** Some used invites stay in the store's roster until the circle's own snapshot has passed the add. An add that lands after the invite was forgotten still needs
its pass, on every device alike.

**Attacked.** By reading only: a pass that was used, or dropped by a removal, still keeps the invite until the circle's snapshot has passed the add. Nothing was found.
