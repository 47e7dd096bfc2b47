# trace-1: a linked device accused an honest relay

Status: fixed, except in a circle that was created in format 5. Relays no longer log [an appointment that was on its way](../appointments.md). The rest of this page is from before that.

**How it showed.** A manager was removed from a circle, a member made a link, and the manager was added again and signed a snapshot. The device that used the link failed with `RelayTampered`.

**Cause.** A link names its circles' managers, and a later snapshot must go back to one of them ([review-10](review-10-who-can-sign-a-snapshot.md)). A true line of signers does not always show that.
In a circle from before format 6 it can leave the appointment out. In any circle, an appointment that was on its way when the link was made looks like an old one. The device took either for a fork.

**Fix.** It still refuses the snapshot, since a removed manager could have signed the very same. But it accuses nobody: the join fails with `InviteEnded`, which tells the user to make another link. That one works.

In format 6 a relay also keeps the add that has let in each present manager of an older circle, with the line to it (`keep_only_lines_to_signers`). Her snapshot's line then goes through that add, and the first link works. What a device accepts has not changed.

**Test.** `a_link_that_cannot_vouch_for_a_true_snapshot_is_out_of_date_and_accuses_no_relay`, in `crates/circlestore/tests/attacks/access.rs`. It fails without the fix.
So does `a_link_works_although_a_manager_who_was_appointed_after_it_has_signed_an_older_circles_snapshot` there. In the protocol's `snapshot_attacks.rs`, `a_link_takes_an_older_circles_snapshot_from_later_managers_and_not_from_a_removed_one` has three managers in turn.

**Cost.** A relay that does pass on a removed manager's snapshot is refused under the same name. A relay keeps the line to each manager of an older circle. That grows by about 190 bytes each time a manager adds her successor, as a line to a signer always has, and its authors' devices are not forgotten meanwhile.

**What is left.** The link is still refused if the signer's appointment was on its way when it was made. In an older circle it also is if she became a manager after it, as a plain member or an heir, or if the relay has already dropped her add.
`so_it_does_if_she_was_a_plain_member_first`, in `access.rs`, is expected to fail. A line of such a circle has one entry for each signer, which must be the one that names her membership. After a restart, a device relies on that to tell who is welcome.

A device can also meet such a snapshot after it has joined, if it had not yet got that circle's roster. Its user may have left the circle before she used the link, and have been added again.
It then stops with the same error, and must be linked again.

**Attacked.** The change of the error was only read: the same snapshots are refused as before.
What the relay keeps was staged with managers who are added, promoted, removed, given new keys and let in by a pass, in 60 drawn orders. A new device, and one from each earlier snapshot, followed every line. Eight of the orders remain as a test.
Managers who come and go leave nothing behind, but a chain of successors does (see the cost). Both tests are in `snapshot_attacks.rs`.
A restart and the cluster were only read. The line is the one that a relay would send if no snapshot had come since the add, so a device meets no new kind of line. What is kept follows from the log alone, in code that both relays share.

**Review of a changed test.** The test that no relay is accused now has the signer come back as a plain member first. It is as strict: its assertions are the same, and it reaches the same refusal. Its former case must now succeed, in a test of its own.

**The test today.** Those in `access.rs` went when format 5 stopped being written. What is left, known as K74, is the expected failure `a_link_takes_an_older_circles_snapshot_from_a_member_who_became_a_manager_after_it`, in `snapshot_attacks.rs`. No further fix was tried.
