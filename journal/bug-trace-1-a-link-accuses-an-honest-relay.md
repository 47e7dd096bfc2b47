# trace-1: a linked device accused an honest relay

Status: partly fixed.

**How it showed.** A manager was removed from a circle, a member made a link, and the manager was added again and signed a snapshot. The device that used the link failed with `RelayTampered`.

**Cause.** A link names its circles' managers, and a later snapshot must go back to one of them ([review-10](bug-review-10-who-can-sign-a-snapshot.md)). A true line of signers does not always show that.
In a circle from before format 6 it can leave the appointment out. In any circle, an appointment that was on its way when the link was made looks like an old one. The device took either for a fork.

**Fix.** It still refuses the snapshot, since a removed manager could have signed the very same. But it accuses nobody: the join fails with `InviteEnded`, which tells the user to make another link. That one works.

**Test.** `a_link_that_cannot_vouch_for_a_true_snapshot_is_out_of_date_and_accuses_no_relay`, in `crates/circlestore/tests/attacks/access.rs`. It fails without the fix.

**Cost.** A relay that does pass on a removed manager's snapshot is refused under the same name.

**Limits.** A device can also meet such a snapshot after it has joined, if it had not yet got that circle's roster. Its user may have left the circle before she used the link, and have been added again.
It then stops with the same error, and must be linked again.
`a_link_works_although_a_manager_who_was_appointed_after_it_has_signed_an_older_circles_snapshot`, in the same file, is expected to fail. The device cannot take that snapshot without also taking a removed manager's.

**Attacked.** Only read. The same snapshots are refused as before, and only the error differs.
