# A replacement code erased the circles that its user alone was in

Status: fixed.

**How it showed.** Using the code revoked a phone that held the only copy of a circle. The admin had been asked nothing. A first fix checked when the code was made.
Codes for both of a circle's members got round that, and so did the other member's leaving afterwards.

**Cause.** Nothing looked at what the code would empty when it was used, and a user whose code was out counted as one who remains.

**Fix.** There are two rules.

- A code that is made without `--destroy` is a `SafeReplacement`. A relay refuses the join as `WouldDestroy` while its user is the last member who has some circle's keys (`roster/before_logging.rs`).
  That covers every order of events, such as a circle that is created later, or another member's revocation. The code stays good.
- A user whose code is out has probably lost her phone. So a removal, a leave or another code fails with `WouldDestroy` if only such users would remain (`CircleRoster::relies_on`).
  The device checks that again when it sends the item.

A store in format 5 has only the second rule. A code that was made with `--destroy`, or before this fix, erases whatever its user is alone in when it is used.
Readers do not check the first rule, since most do not see those circles' rosters. Breaking it takes a dishonest relay and the code.

**Tests.** `replacement_codes_for_all_of_a_circles_members_need_destroy`, in `end_to_end/membership.rs`. In `attacks/last_copies.rs`: `a_replacement_code_that_would_erase_a_circle_needs_destroy`,
`a_replacement_code_does_not_work_while_it_would_erase_a_circle`, `a_member_who_has_a_replacement_code_does_not_keep_a_circle_alive` and `an_admin_who_has_not_heard_of_a_circle_makes_no_code_that_would_erase_it`.

**Cost.** One more kind of code in format 6. Someone who has really lost everything may have to ask for a second code.

**Attacked.** It held under [random commands](../checking-the-checkers.md#random-commands) with no restore. It broke where two leaves cross ([audit-1](audit-1-two-leaves-that-cross.md)), and around a restore ([audit-2](audit-2-a-leave-on-a-restored-relay.md), [audit-3](audit-3-an-add-comes-back-without-keys.md), [audit-7](audit-7-a-restore-loses-a-handover.md)).
