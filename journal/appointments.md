# What an appointment must say

A new device starts a roster from a snapshot, and checks only that a line of appointments leads to its signer. Two bugs came from what those appointments left unsaid.

## An appointment must have seen its whole roster

**The problem.** A link names the managers that its maker knew, and the new device counts only appointments that have seen as much as she had. An appointment that another change had passed on its way looked like an old one.
The device refused a true snapshot as `InviteEnded` ([trace-1](bugs/trace-1-a-link-accuses-an-honest-relay.md)).

| option | outcome |
| --- | --- |
| The link lists former managers too. | Not built. Snapshots forget them. |
| The link says where the last removal was, and an appointment that has seen that counts. | Not built. It changes the codes, and still fails if the change that passes the appointment is a removal. |
| A relay refuses an appointment that has not seen its roster's head, and its author builds it again. | Taken. An appointment has then seen as much as a code's maker exactly if it was logged after all that she had. |

Only relays apply the rule, since a dishonest one can keep a device out anyway. It also covers an admin's own links and paper keys, which pass her right on. It costs a round trip for each change that passes an appointment.
A roster that never pauses for a round trip would hold an appointment up. That was not measured.

## An admin's appointment names her devices

**The problem.** It named only the user. A phone that was revoked before she became an admin could therefore sign a snapshot, with her true appointment in its line ([owed-4](bugs/owed-4-a-key-from-before-an-appointment.md)).

**A wrong guess.** Making readers check the rule above looked like a fix, and would stop the attack as the old test stages it: that logs the true appointment behind a false history. But a thief needs no history.
He can make up the snapshot's roster. The new test does that.

From format 7 the appointment lists the fingerprints of her live devices and codes, at 17 bytes each. A line counts it only for those, and for what they have brought in since.
A copy's proof does not say when it was made, so a revoked copy of a listed device still passes.
